# Deleted events stayed in a chunk that also held a kept one

**Found by.** An outside test of erasing on real processes, by a model.

**How it shows.** After a truncation and a complete wipe, every node's files had the types and ids of 19 of 19 deleted events. Truncating a thousand short streams to their last event deleted 97% of their bytes and freed none.

**Cause.** A truncation deleted only whole chunks. A wipe blanked the rest as if they were erased events, and nothing counted them as garbage.

**Fix.** Every spill, merge and rewrite cuts the chunk at the truncation, and drops its stored ids. The reclaimer and the scrub count that part. The format is the same, since a copy could always begin inside an append. Two copies of a chunk may be cut at different places, which could put them out of order, so a merge leaves out a chunk that the last one contains.

**Test.** `WipedTimeTest.aWipeLeavesNoIdOfATruncatedEvent`, `UpkeepTest.truncatingInsideChunksGivesTheirSpaceBack`, and `StoreModelTest`, whose ids are now marked too.
