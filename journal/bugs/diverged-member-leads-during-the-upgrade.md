# A member that had diverged came to lead during the rolling upgrade

**Found by** a run of the rolling upgrade on a cluster that 70ac8b2b had let diverge.

**How it showed.** At a change of leader, a node was told that its boot was never issued, and 10 of 30 streams vanished.

**Cause.** [Digests](../registry-digest.md) begin at `cluster finalize`, since a leader of 70ac8b2b logs none.

**Fix.** The log shows how that leader answered all the same, because each heartbeat echoes the position of the last one that was accepted. A member that refuses a boot's heartbeats, and then finds a later position echoed, stops (`DivergenceCheck.refused`). The manual has the leader upgraded last.

The cure, an empty directory, did not work either, by reading: a blank member replayed the log from its start if that was still there, and so could end in the state that it had been stopped for. It is now sent the snapshot.

**Tests.** `DivergenceCheckTest.aFollowerThatMissedABootStopsBeforeTheClusterIsFinalized`. `DivergedMemberTest` sees the digest stop a real process, which then rejoins from a snapshot.

**Cost.** An upgrade of such a cluster needs the operator to empty those members.

**What is left.** A diverged member that comes to lead while it still runs 70ac8b2b does its harm, and no later build can stop it. A difference that has not yet cost a boot is found only after `cluster finalize`.
