# A client waited longer for a paused leader if the slots were short

**Found by** seed 3104396 of the simulator.

**How it showed.** A paused leader was not replaced within 0.55 s. The client asked no other member in that time.

**Cause.** A rebalance had run while one of three nodes was down, so each slot named only two. A client does not know the members of a stream that is at its home, and takes them to be its slot's. It saw no majority without the leader, and so waited until that was suspect, after 0.7 s. We first suspected the client's patience, which was at its least.

**Fix.** The client fills a slot of under three nodes up with other nodes that are up.

**Test.** `FailoverLatencyTest.aPauseIsNoticedAsSoonIfTheSlotsWereDealtWhileAMemberWasDown`.
