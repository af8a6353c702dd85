# A registry leader that committed nothing was never replaced, and its members looked healthy

**Found by** a reading of the code, by a model. Two [other](first-registry-leader-never-catches-up.md) [bugs](new-registry-leader-cuts-its-own-log.md) then showed it on real members.

**Cause.** Such a leader's heartbeats suppress elections, and it only logged a warning. `/healthz` said whether a member had been admitted to vote, and nothing after that.

**Fix.** A leader falls silent, and so is replaced, once none of its indexes has moved for ten seconds (`StuckLeaderDetector`). A member that has applied nothing for five seconds answers `/healthz` with 503. `registry members` already asked each voter to flush an entry.

**Why not a plain timeout.** If both followers' disks stall, an election needs those same disks. It would end the reads that still work, and the backoff would then restart Ratis on a stalled disk, which stops the member. So the wait does not count while the leader is flushing, while a follower says that it has the batch that it has not answered, or while a snapshot moves. Nor does it count while the process does not run. It grows with the election timeouts, and doubles each time that it runs out.

**Tests.** `ReplicatedRegistryTest` has a leader whose batches are lost, which gives way, and one whose followers are flushing, which stays. `StuckLeaderDetectorTest` and `IdleMemberTest` have the rest.
