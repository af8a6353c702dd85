# A cluster was healthy beside a cut between two followers

**Found by** a review of the limits that the manual of 70ac8b2b admits.

**How it showed.** Among seven nodes, the link between a stream's two followers was cut. The cluster stayed healthy, though the stream would have stopped with its leader.

**Cause.** A node pinged only the peers that it had lately dealt with, and followers send each other nothing.

**Fix.** The answer to a heartbeat names the nodes that share a quorum with this one, beside the dead ones that it already named (`FellowMembers`). The node keeps pinging them all.

**Not chosen.** Pinging every node in turn would [connect all nodes to each other](../few-peers.md), and would report cuts that no stream can meet.

**What cannot be fixed.** A status is still as old as the last heartbeats.

**Test.** `StatusTest.aCutBetweenTwoFollowersOfAnIdleStreamShowsWithinTwoSeconds`.

**Cost.** Seven pings a second to each such peer, also in an idle cluster, and two passes a second over the registry's counts of quorums. It waits for `cluster finalize`.
