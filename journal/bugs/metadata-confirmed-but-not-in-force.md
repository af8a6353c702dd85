# Metadata was confirmed while an older limit went on deleting

**Found by.** The outside review of `90fe847`.

**What.** A set of `$maxCount` answered OK, and the old, tighter count stayed in force. A token that may only append could cause that at will. So could two admins whose sets both timed out.

**Cause.** A set that was no longer the last event of `name$$` assumed that the later event's limits had been applied. That event could be a plain append, or a set that got no further.

**Fix.** Every port demands the admin right on `name` for a write to `name$$`. A set that is not the latest succeeds only if its own limits or the latest's are in force. Otherwise it says that two raced, and must be made anew.

**Tests.** `MetadataTest`, `KnownTokensTest.onlyAStreamsAdminWritesItsMetadata`.

**Cost.** A token with only the append right can no longer write a stream whose name ends in `$$`.
