# After a recovery of the standby's mark, subscribers missed events

**Found by** an outside test of the mirror, by a model.

**How it showed.** `stream recover --all` on a standby also recovered `$mirror/standby`. After the promotion, a subscriber of a stream that had never arrived silently skipped three events.

**Cause.** The promotion took the recovered mark for one that it had opened, and so did not mark the prefix as restored.

**Fix.** A recovery now keeps a standby's mode. The promotion marks the prefix in any case, and opens the mark like any other stream. It also opens streams that an earlier release's recovery had left shut.

**Test.** `MirrorTest.aStandbyStaysClosedThroughTheRecoveryOfAllItsStreamsAndOpensWithThePromotion`. Half of the seeds of `MirrorStormTest` lose a disk of the standby.
