# A restore or an import took another stream for its own

**Found by** an outside test of backups.

**How it showed.** With exit code 0, a restore replaced an unrelated stream's metadata, left deleted events showing, or made an expired stream count as deleted. An import stored nothing, or joined two histories. A retry conflicted with the stand-in for its own expired event.

**Cause.** Only the last event, or only ids, were compared, and limits only sometimes.

**Fix.** `StreamRestore` and `TargetStream` compare everything before the first change. Metadata is set before events. An append that meets the stand-in ends "unknown", unless it expects no stream.

**Test.** `BackupTest` and `ExportImportTest`.

**Cost.** A repeated restore or import reads all that it had stored.
