# The first leader of a registry never caught up

**Found by** an outside review of what the project assumes of its libraries, by a model.

**What.** A new registry's first leader was paused before it had sent entry 0. From then on it took no entry, while it voted and looked healthy. When the second leader died, the survivor was elected and never served. That fits the [unexplained hang](lost-answer-stops-the-registry.md), which was in a registry founded under pauses.

**Cause.** A follower commits up to the last entry that a message shows it to share with the leader. Ratis takes a missing previous entry for entry 0, and not for -1. So a heartbeat from the start of the log made the follower commit its own stale entry 0, and refuse to replace it. A batch from the start of the log was one entry too generous in the same way.

**Fix.** `Logs.withCheckedCommit` lowers the commit index of such a message. The sender and the receiver both apply it, since either may be talking to 0.4.0. The wrong commit index was only in memory, so the restart of an upgrade frees a member that is stuck.

**Test.** `ReplicatedRegistryTest.aFirstLeaderWhoseFirstEntryNeverLeftCatchesUp`.
