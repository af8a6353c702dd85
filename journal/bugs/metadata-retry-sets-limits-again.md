# A retry of a set of gRPC metadata set its limits again

**Found by.** A tester of the clients.

**How it showed.** The answer to a set of `$maxCount` was lost, the limit was lifted over HTTP, and the retry with the same id set it again, which deleted 7 of 10 events.
A set that used an old id with other content was not stored, and yet its limits came into force.

**Cause.** A retry must finish a set that was [left half made](metadata-half-set.md), and nothing shows whether this one was. The limits were taken from the request, and not from what is stored.

**Fix, of the second case.** The stored event is read back, and a set whose content differs is invalid (`MetadataTest.anIdThatIsUsedAgainWithOtherLimitsSetsNone`).

**Fix, of the first case.** A set is now [one command of the registry](../metadata-in-the-registry.md), which keeps a receipt for its id (`MetadataTest.aRetryGetsItsFirstAnswerAndSetsNoLimitAgain`, `retention.test.js`).
