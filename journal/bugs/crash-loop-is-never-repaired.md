# A node in a crash loop was never repaired around

**Found by** an outside test of crashes and disks, at 70ac8b2b.

**How it showed.** A node died just after each of 32 boots in 90 s. With a grace period of 15 s, its streams stayed on two working copies.

**Cause.** Each boot marked the node up, and it was never silent for long enough to be marked down.

**Fix.** The registry counts crashes that come within 30 s of a boot, or within the grace period if that is shorter, down to 5 s (`Restarts`). Once three or more span a grace period, the node is overdue, and gets no streams or jobs until a process lasts. Clean stops do not count.

**Rejected.** Ending a grace period only when the node has caught up. A node that returns after 59 s with a long backlog would be replaced while it catches up.

**Tests.** `MovesEndTest.aNodeInACrashLoopIsRepairedAroundAndTakesStreamsOnceItStaysUp`.

**Cost.** Three fields in the node's row. The fix applies from the third cluster version.
