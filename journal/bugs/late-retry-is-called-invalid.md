# A late retry was called invalid

**Found by** an outside test that followed up earlier leads, at 70ac8b2b.

**How it showed.** A stream was truncated inside an append of five events, and moved four minutes later. The exact retry of that append got "invalid", which means that nothing was stored.

**Cause.** The new leader's copy began inside the append, so it remembered only the append's last ids. Ids that were known in part were taken for ids that another append had used.

**Fix.** What the leader remembers no longer proves an overlap: it reads the place that the append would have. If that begins among freed events and the rest matches, the answer is "unknown", with or without an expected position.
Looking only at the expected position would have missed the appends that have none.

**Test.** `StoredAppendIsToldConflictTest.aRetryWhoseFirstEventsHaveBeenFreedEndsUnknown`.

**Cost.** An append that does reuse ids may wait for a read of the disk before it is turned down, and the stream's later appends wait with it.
