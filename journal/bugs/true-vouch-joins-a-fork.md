# A true vouch joined the two histories of a false one

**Found by** an outside test of [the fixes for false vouches](later-start-hides-a-false-vouch.md).

**How it showed.** A peer had exposed a false vouch and been refused. The operator retired the old disk's node by force, started that peer, and vouched again, this time truly. A sound node halted, and the stream was down.

**Cause.** The stream waited for the retired disk to prove the peer, and a vouch may stand in for that. But that wait was also all that kept the two histories apart.

**Fix.** A vouch does not stand in for a retired node towards a peer that was refused because of it. Only `stream recover` ends that wait.

**Tests.** `FalseVouchTest.aTrueVouchAfterThatDoesNotJoinTheTwoHistories`, and `vouches.pml` with `VOUCH_COVERS_A_REFUSED_PEER`.

**Cost.** All streams that the two shared must be recovered, also those that took no event meanwhile. A replica's report may still suggest the vouch.

The outside script still reports a failure, since it expects the vouch to bring the stream back. No node halts in it now, and reads name `stream recover`.
