# A retirement takes a node's last heartbeat for the time of its death

This one is open.

**Found by.** A tester of the [fix for late heartbeats](late-heartbeat-vouches-for-the-dead.md).

**How it shows.** A member is cut off from the registry only, and goes on acknowledging events with one peer. Both die. For the five seconds in which that peer still looks up, the member is retired with no `--force`,
or by a start on an empty directory. If the peer returns on an older disk, the events are gone unnoticed. Heartbeats that are steadily some seconds late have the same effect.

**Cause.** The registry asks whether the peer was heard 2 s after the node was last heard (`Dependents`, `Boots.isOutlived`). Neither time says when a process ran.

**Left to try.** Count only a heartbeat that echoes something which the registry issued after the request, as the restart check and `Claims` do. No fix has been tried yet.

**Test.** `RetirementIssues`, which is expected to fail. It does not cover the late heartbeats.
