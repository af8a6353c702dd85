# Repair copied a stream just before a wave moved it

**How it showed.** A wave with `--onto` had put two copies of a stream in one zone. When a later wave selected it, the cluster turned unhealthy, and repair moved one copy before that wave moved the stream again.

**Cause.** The later wave withdrew the earlier one's choice of nodes as soon as it had counted the stream.

**Fix.** The old choice holds while the stream is short of the later wave's goal. If it needs no move, it is judged among the new nodes at once, as before.

**Rejected.** Having repair skip such streams would have left the cluster unhealthy, and let a capped wave hold up the repair of streams whose zones nobody chose.

**Test.** `ZonesTest.repairLeavesAStreamOnItsChosenNodesUntilALaterWaveHasMovedIt`.

**The first fix missed the case that was reported.** If the later wave's nodes include all of the quorum, its choice still replaced the old one at once, and the outside script copied 9 MiB where the cap allowed 0.7. The old choice now goes first. The next test in `ZonesTest` shows it.
