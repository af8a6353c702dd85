# A merge needed room for a second copy of its longest stream

**Found by.** The outside review of `90fe847`.

**How it showed.** On a disk that was two thirds full, a long stream's files were never merged into one run, so reading it took more disk reads.

**Cause.** A merge committed only between two streams. Its output lies above its inputs, so the output's record of a deletion (a *cut*) would have hidden the part of the stream that was still in them.

**Fix.** Inside a long stream a merge now commits after every table, and the inputs give up the tables that have been copied whole. What is left of a table that is half copied is simply a second copy, which reads and merges already allow.
The inputs keep the tables that hold their cuts. The output's cut gets a table to itself, which the manifest lists only once the stream is done. A merge is planned by the tables that can be half copied at one time (`Overlap`).

**Tests.** In `UpkeepTest`: `aMergeNeedsLittleRoomHoweverLongTheStream`, `aLongStreamIsMergedOnADiskThatIsTwoThirdsFull` and `aCutHoldsAtEveryStepOfALongStreamsMerge`. `StoreModelTest.soIsOneWhoseStreamsTakeManyTables` crashes such merges at any step.

**Cost.** The tables of a merged long stream are half as large as before, and each costs a write of the manifest. No format changed.
