# A tenant's wave left a prefix that broke every later backup

Found by an outside test of the operator's tools, by a model.

**How it showed.** A token that might only operate on `a/` started a wave whose prefix ended in a carriage return. The wave left a default factor under that prefix. Once a backup had saved it, every later run failed, and the mirror stopped saving revocations. The operator could not remove it.

**The cause.** Four commands checked their prefixes, each by itself, and waves and the marks of restores did not. `SettingsBackup` later took the prefix for a stream's name.

**The fix.** `StoredPrefixes` checks every prefix that the registry is asked to keep. It is part of `RequestLimits`, so the client, the node and the registry's port all apply it, also before `cluster finalize`. A removal is not checked. `SavedSettings` drops such a default wherever it is read or made, which loses nothing, since it applies to no stream.

**Tests.** `TenantsTest`, and `SavedSettingsTest`.
