# A member that returned cut the registry's rate to a quarter

**Found by** the run at full size. A member that had been away for 70 s needed a whole snapshot, which took 60 s. Meanwhile the registry made 28,000 moves a second instead of 105,000, with its leader two thirds idle. The leader had logged that the voters "become" all three when that minute began.

**Causes.**

1. The members kept only 4,096 entries behind their last snapshot, which is 20 s of such a wave.
2. While any follower was far behind, the leader had one command under way and rested after each. That is meant to halve its rate, but one command at a time is bound by the round trip, and not by the state machine. It also rested during the snapshot, which that does not hasten.
3. A batch for a follower could hold more commands than that follower reads ahead for, so it caught up at the speed of reads on its applying thread. This one was found by reading.
4. The line was logged when the change was asked for.

**Fix.** While a member is away or behind, every member keeps its log, up to the size of its snapshot (`LogRetention`). The leader does not rest during a snapshot. Afterwards it adds one command for every two that the straggler takes, with its whole pipeline (`CatchUpBudget`), and never fewer than before. The voters are logged once they are committed.

Always keeping that much log would have been simpler, but a start reads the whole log, which would be a gigabyte more.

**Shown.** In `bench registry` with 11 million records, on five shared cores, a follower was paused for 41 s of a wave. It needed no snapshot. The registry made 47,000 to 75,000 changes a second before the pause, and 41,000 to 81,000 while the member caught up. It voted 102 s after it was resumed.

**Cost.** A member's directory can grow by the size of one snapshot while another is away. **The time without a third vote can be longer than before.** Members apply equally fast, so what one has missed must be won back from the wave. At half the rate, that takes twice as long as applying the backlog. A third would be quicker and cost the wave more.

**Tests.** `ReplicatedRegistryTest.aMemberThatHasMissedLessThanASnapshotHoldsCatchesUpFromTheLog`, `LogRetentionTest`, and the two about followers in `PipelineDepthTest`.
