# A mend put erased content back on a wiped node

**Found by.** An outside test of erasing on real processes, by a model.

**How it shows.** One member had missed erasures on a full disk. Another wiped, met damage, and stored the first member's chunks. Reads hid 30 erased events, but its files had them again and it kept its time.

**Cause.** Tombstones masked reads and wipes, but not what was written.

**Fix.** A spill masks every chunk by the tombstones of its own buffer and of all runs. A store with no tombstones pays nothing, and one with some pays a hash for each stream that it spills. A recovery writes through the journal, and may have lost the erasure itself, so it takes the node's time back instead.

**Test.** `HistoryTest.aChunkThatComesAgainIsWrittenWithoutWhatWasErased`. `StoreModelTest` no longer excuses what a mend brings during a wipe.
