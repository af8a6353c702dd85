# A tail from a deleted start was told "lost" after it had resumed

- **Found by** an outside test of [the checked starts](../checked-starts.md), before their release.
- **How it showed.** A tail opened after a deleted event, and resumed rightly on a restored stream that had that event. At the next failover it ended as "lost", and so did its new checkpoint.
- **Cause.** The tail went on saying that the event was deleted, but with the restore's epoch, in which it was not.
- **Fix.** An open tail drops that mark, and goes by its epoch. A start's checkpoint reads the event anew.
- **Test.** `CheckedPositionsTest.anOpenTailGoesOnThoughARestoreHasBroughtBackTheEventBeforeItsStart`.
