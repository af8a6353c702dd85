# A full member was replaced only after the grace period

**Found by** a review of the known issues of 70ac8b2b. [An earlier fix](full-member-holds-reads.md) had covered only reads.

**How it showed.** One member of three was full and behind, and another died within the next minute. The stream took no appends, though a fourth node had had room all along. After an election it opened no tails either.

**Cause.** Repair treated the full member as one that is down, and so gave it the grace period. That wait is for a node that restarts, and a full disk does not end by itself. A new tail waited for the new ballot's mark, which the full member could not take.

**Fix.** A member that has been full for 3 s, and that a peer reports as lagging, is replaced at once (`NodeTable.isOverdueIn`). A tail opens without the mark if the leader has no event beyond its commit point. That is the rule which reads already follow, and which the model's `noReadIsStale` covers.

**Not chosen.** A reserve for catching up only puts the same state off. A move could also be promoted on the full member's promise alone, without its taking the mark. That would repair the stream after the second fault too, given two spare nodes, but it weakens the rule that fences the old quorum.

**What remains.** If no node has room, or the second member dies before the repair has ended, one disk is left that can store an event. No append can be acknowledged then.

**Tests.** The first two in `FullMemberTest`, of which the first used to require the wait. `FullAndBehindTest.aTailOpensAfterItsLeaderHasDiedAndGoesOnOnceThereIsRoom`. Tests that need a full member to stay now have no spare node.

**Cost.** A disk that is full for some seconds may lose replicas that a rebalance must bring back. The rule applies from the third cluster version.
