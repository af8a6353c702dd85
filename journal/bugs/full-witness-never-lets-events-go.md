# A full witness froze a crashed node's streams

**Found by** an outside test of crashes and disks, at 70ac8b2b.

**How it showed.** A node was killed while its witness's disk was full. Its streams at factor 1 were refused until the witness had room.

**Cause.** The witness's file had to grow, and waited for room. Once 4,096 questions waited with it, every statement was ignored, including the one that lets go of events that have been handed back. The testimony of a witness that holds events does not count.

**Fix.** The bound now withholds only the answer. The table in memory, which has one entry for each loop, always rises.

**Tests.** `WitnessStoreTest.eventsAreLetGoThoughNoSaveEverEnds`.

**Cost.** None.
