# Damaged history stayed damaged beside a sound copy

**What.** The simulator's new mix of damage and moves found three ways, in about one of its seeds in seventy. No event was lost in any of them, since the sound copies were kept.

1. A follower of an idle stream refused every mend, so it stayed damaged and the copy that had left was never freed.
2. A sole owner with damage that nobody could mend kept its other mends in memory only, so a power cut brought that damage back.
3. Such an owner never found new damage before the old, although a copy that had left could mend it.

**Cause.** A mend is stored only if the receiver knows it to be committed. A peer may have sealed the same events under a later ballot's mark, and nobody tells an idle follower that this is committed.
Mends were flushed only once the whole history was intact. And each reading back began at the known damage.

**Fix.** The receiver of a mend takes the sender's commit point if its log holds that, as the sender already took the receiver's. A reading back that meets damage has the mends so far flushed.
After 16 readings that began at known damage, and one more for each 16 MiB of the stream, one begins at the start.

**Tests.** In `LeftCopiesTest`: `aFollowerThatDoesNotKnowOfTheLastCommitIsMendedAllTheSame`, `aMendReachesTheDiskThoughOtherDamageRemains` and `damageThatCannotBeMendedHidesNoneThatCan`.

**Cost.** While a copy that has left waits for a member with damage that cannot be mended, that member reads the history before the damage again and again, at about 8 MiB/s at most for each such copy, in the background.
The model has no damage, so it does not cover this.
