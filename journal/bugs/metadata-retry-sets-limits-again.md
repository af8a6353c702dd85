# A retry of a set of gRPC metadata sets its limits again (partly open)

**Found by.** A tester of the clients.

**How it showed.** The answer to a set of `$maxCount` was lost, the limit was lifted over HTTP, and the retry with the same id set it again, which deleted 7 of 10 events.
A set that used an old id with other content was not stored, and yet its limits came into force.

**Cause.** A retry must finish a set that was [left half made](metadata-half-set.md), and nothing shows whether this one was. The limits were taken from the request, and not from what is stored.

**Fix, of the second case.** The stored event is read back, and a set whose content differs is invalid (`MetadataTest.anIdThatIsUsedAgainWithOtherLimitsSetsNone`).

**Open** (`metadata-retry-sets-limits-again`). The first case needs the same mark in the record, which was not tried. Set a stream's limits through one API only.
