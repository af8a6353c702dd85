# A tail's large batch could wait for ever

**Found by** an outside test of the memory for tails, as two leads. The tests below reproduced both.

**How it showed.** A reader that needed 9 MiB of 16 got nothing while three other callers' readers took 1,000 turns with batches of 1 MiB. And where 800 stalled readers shared eight batches, a round of evictions freed no room.

**Cause.** `TailMemory` let any batch that fitted pass one that did not, so the room never gathered. It also counted an evicted reader's part of a shared batch as freed, and chose its victims across all batches.

**Fix.** Once a whole memory's worth has passed the reader whose turn is next, readers that do not keep up must leave its room free. An eviction takes all the stalled readers of the batches that it means to free.

Holding back everyone after a fixed time was rejected. Behind a crowd of slow readers somebody has always waited that long, so prompt readers would be paused again.

**Tests.** `TailMemoryTest.smallerBatchesOfOtherCallersDoNotPassALargeOneForEver` and `oneCheckEvictsEnoughReadersOfSharedBatchesToMakeRoom`.

**Cost.** A reader that is catching up may wait for one batch of another caller, for each memory's worth that it reads.
