# The registry hung on a leader that could not flush, or that the nodes could not reach

**Found by.** The outside review of `90fe847`.

**What.** With two sound members of three, no stream could be created for as long as the leader's disk stalled, or the nodes were cut from the leader alone. Killing the leader cured both.

**Cause.** Ratis commits nothing beyond the leader's own flush, and the leader's heartbeats need no disk, so nobody called an election. Nodes sent commands only to a member that said it led.

**Fix.** A leader that has for 2 s flushed nothing of what a majority without it has flushed stops sending and serving, and the others elect a new one. It does not when all disks are slow, since no election would help.
A node that has found no leader for 1.5 s sends its requests to the followers, which relay them. Handing leadership over was not chosen, since different nodes may be cut from different members. No rule of the model changes.

**Tests.** `ReplicatedRegistryTest.aLeaderThatCannotFlushGivesWay` and `RegistryServerTest.aNodeThatReachesOnlyAFollowerIsServedThroughIt`.

**Cost.** One new call. A relayed request takes one more hop, and a follower holds at most 16 MiB of them.
