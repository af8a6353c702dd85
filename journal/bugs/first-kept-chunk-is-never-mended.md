# Damage at the first kept event was never mended

**Found by** an outside test of storage, at 70ac8b2b.

**How it showed.** A follower logged that a truncated stream was damaged from 0 up to 200, and asked no peer for the 199 events that it kept.

**Cause.** Damage is reported from a chunk's first position, and the node ignored one below the floor. Storage also wanted the deleted events back before it counted the chunk as mended.

**Fix.** The node mends from the floor. The seal with that mend states the floor again, since merges drop old truncations, and storage asks for nothing below it.

**Tests.** `DamageAndRetentionTest.aFollowerMendsAChunkThatBeginsWithADeletedEvent` and `UpkeepTest.aChunkIsMendedOnceItsKeptEventsAre`.

**Cost.** None.
