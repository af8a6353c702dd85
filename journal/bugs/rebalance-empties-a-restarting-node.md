# A rebalance emptied a node that was restarting

**Found by** an outside test of waves and statuses, at 70ac8b2b.

**How it showed.** A rebalance that began while one node of a zone was down moved every stream off that node, and ended as done.

**Cause.** Slots were dealt to the nodes that could take streams at that instant.

**Fix.** A node that is within its grace period keeps its share. The wave waits for it, and says so.

**Tests.** `MovesEndTest.aRebalanceLeavesANodeThatIsRestartingItsShare`.

**Cost.** If the node never returns, the rebalance waits until it is retired or the wave is cancelled. The fix applies from the third cluster version.
