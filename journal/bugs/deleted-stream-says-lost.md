# A stream that was deleted for good answered "lost" once its nodes were retired

**Found by.** A tester who attacked the operator's tools.

**How it showed.** A stream at factor 1 was deleted for good, and its node was later retired. Reads and appends were then told "lost", though a deleted stream is promised to answer "deleted" for ever.

**Cause.** A node looked only at the quorum in the record that it had just been given, and not at its retention.

**Fix.** "Deleted" goes first (`PendingLookups.answerStopped`). That the statuses still counted it as lost was [fixed later](deleted-stream-counts-as-lost.md).

**Test.** `RetentionTest.aStreamThatIsDeletedForGoodSaysSoOnceItsNodeIsRetired`.

**Cost.** None.
