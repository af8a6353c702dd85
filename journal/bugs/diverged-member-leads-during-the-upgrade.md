# A member that had diverged came to lead during the rolling upgrade

**Found by** a run of the rolling upgrade on a cluster that 70ac8b2b had let diverge.

**How it showed.** At a change of leader, a node was told that its boot was never issued, and 10 of 30 streams vanished.

**Cause.** [Digests](../registry-digest.md) begin at `cluster finalize`, since a leader of 70ac8b2b logs none.

**Fix.** The log shows how that leader answered all the same, because each heartbeat echoes the position of the last one that was accepted. A member that refuses a boot's heartbeats, and then finds a later position echoed, stops (`DivergenceCheck.refused`). The manual has the leader upgraded last.

The cure, an empty directory, did not work either, by reading: a blank member replayed the log from its start if that was still there, and so could end in the state that it had been stopped for. It is now sent the snapshot.

**Tests.** `DivergenceCheckTest.aFollowerThatMissedABootStopsBeforeTheClusterIsFinalized`. `DivergedMemberTest` sees the digest stop a real process, which then rejoins from a snapshot.

**Cost.** An upgrade of such a cluster needs the operator to empty those members.

**An upgraded member no longer elects one of 70ac8b2b.** If the leader failed when one follower had been upgraded, that follower's vote could make the other one lead. Its state cannot be checked then, since without a leader it answers only lookups of streams that it has.
Refusing the vote alone would stop the registry whenever the old member has the longer log. So it may win in that case only, and its entries are stored but not acknowledged. It commits nothing, gives up, and loses the next election to the upgraded member (`SecondReleaseCandidates`).
Raft sees only lost messages, and `mixed.pml` shows that every mix still elects a leader. The first version would not have, while an upgraded member was being removed. If the upgraded member is the one that missed a boot, it stops as it applies the log, before it serves. `MixedElectionTest` runs this against the release's jars. Such a failover takes two elections in place of one.

**What is left.** Members that still run 70ac8b2b can elect a diverged one if they are a majority. No later build takes part in that election or in the answers that follow, since nodes are upgraded after members, so none can prevent it. A difference that has not yet cost a boot is found only after `cluster finalize`.
The script `released-members-elect-a-diverged-one` shows the first case with the releases' own jars: 11 of 30 streams were gone. It passed at first, because it started the two nodes at once and the wrong one booted first.
