# A node was called proven while an exclusion made its replica wait

**Found by.** Seed 1101177 of the simulator.

**How it showed.** The registry called a restarted node proven, and at that moment one of its replicas waited for two peers.

**Cause.** The node's heartbeat was true when it left. While it was being committed, a vouched peer asked the node to vote for an exclusion at factor 4, and from that vote on a replica waits for all that stay. Any node can be made to wait in that way, also one that never restarted, and the registry heard of it only with the next heartbeat.

**Fix.** The registry knows beforehand who can be asked, since every vouch passes through it. It calls no member of a quorum proven while a vouched member of it misses another, if that quorum has four or more. Nor does it from the exclusion until [its mark is reported](../which-quorum-has-everything.md) (`UnreportedWaits`).

Seed 1500846 then showed a second such wait. A vouch had ended the wait for a retired disk, and the node had yet to be sent that view. It now counts as proven only once it has reported the view.

**Not chosen.** A node could report the wait before it votes. That would add a heartbeat to the time from a vouch until streams serve. The check could also have excused such waits, but an operator who stops a "proven" node's peer does stop the stream.

**Cost.** After a vouch, sound nodes that share streams at factor 4 or 5 with a vouched one are listed as unproven for as long as it is, which is about half a minute. Their `/readyz` does not change.

**Tests.** `CatchUpAfterExclusionTest.noMemberIsCalledProvenWhileItMayHaveVotedToExcludeOthers` and `VouchTest.aNodeIsNotCalledProvenUntilItHearsThatTheWaitForARetiredDiskHasEnded`.
