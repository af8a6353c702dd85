# A loop moved the same rows for ever

**Found by** an outside reading of replication.

**How it showed.** With states of just over half a segment, `RowTable.compact` always had more to do, so the loop would never have slept. Segments are that small only on a small heap with many loops.

**Cause.** The unused end of a segment counted as waste, and moving its state only made another such segment.

**Fix.** Only freed records count.

**Test.** `RowTableTest.compactionEndsThoughEachStateLeavesNearlyHalfOfItsSegmentEmpty`.

**Cost.** None.
