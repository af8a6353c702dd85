# Taking old releases out of the live code

**The problem.** 8f5231ee tested for cluster versions 1 and 2 in 122 places in 59 files. Nodes and clients could talk to two earlier releases, and the registry's rules had a branch for each. Version 4 would have added a third layer.

**The decision.** A rolling upgrade starts from version 3. Older clusters restart as a whole. Nodes and clients then never see versions 1 and 2, and the registry only replays them.

## How an old cluster gets to version 4

| option | why not |
|---|---|
| Raise it to 3 at the first command, and finalize later. | 8f5231ee serves 3, so it would start on those directories. It would replay the raising command without raising anything, and diverge. |
| Raise it once every node has asked to start on the new build. | One dead node would keep the whole cluster down, and to retire it would need the old rules live. |
| **Go straight to 4 at the first command.** | It was taken. Every earlier build already refuses a version above its own, in members and in nodes. |

The first upgrade was fenced by a new protocol version. This one cannot be, since the same build must talk to 8f5231ee at version 3. So three small fences catch an operator who rolls all the same:

- A member waits while the cluster is below version 3 and another member answers with an earlier build. It waits and does not exit, because a member that has yet to apply its log may report an old version.
- A node whose directory is below version 3 waits until the registry is not.
- The registry rejects the heartbeats of a node whose build does not know the cluster's version, and every earlier node stops at a rejection.

They do not cover an old process that is paused or cut off through the whole upgrade. The manual says to stop all of them.

The client refuses a node of the first two releases at the greeting. Without its old paths it would otherwise have timed out with no reason given. Nodes cannot refuse old clients in the same way, because a client's greeting names no release.

**A wrong guess.** `SecondReleaseCandidates` seemed free to go whole. But a member of 8f5231ee refuses its vote to a candidate whose request lacks that class's mark, unless that candidate has the longer log. That was found by reading. The mark stays as `CandidateMark`.

## Where the old rules live

| option | cost |
|---|---|
| Ship the old state machine as a jar. | It cannot be read, fixed or checked by the build, and it needs a class loader and its own copy of the protocol. |
| Freeze a copy of its source. | By estimate about 8,000 lines, for some 55 differences that are mostly one condition each. |
| Subclass the live rules. | The old rules would change whenever a live method was split. |
| **Name each difference in one package.** | It was taken. The live rules keep a guard where an old log stores something else. |

`registry.replay` has the bodies of the old rules, and the enum `OldRule`, which says what each old version did. A guard reads `replays(OldRule.TESTIMONY_STANDS)`, and is never true for a command of this build. Tests that only shaped an answer or a query are gone. The one on a wave's obstacles had to stay, because a ticket stores that answer.

`ReleasedSeedsTest` gave the same rows for 40 seeds of each release. It compares answers only for the last one. Its first run with 8f5231ee failed on the list of nodes to look out for, which is a cache and so depends on when a member started. That list is now compared only for the member that starts whenever the release's did.

## The member that 70ac8b2b let diverge

The manual used to upgrade the followers one by one, which left a time in which two members of 70ac8b2b could elect the diverged one. Restarting all members at once closes that, but the new build finds the difference only if the log beyond that member's snapshot shows it. If the diverged member then wins the first election, the digests stop the sound ones.

So the manual now keeps only the directory of the leader, from which clients were answered. `DivergedUpgradeTest` makes such a member with the jars of both releases, checks in its snapshot that it lacks streams, and follows the steps. Its first version took the newest snapshot by the directory's time, and so read an old one.
