# Reads or a wave took an almost full node to 0 bytes free, for good

**Found by.** A tester who filled a node's disk with small streams until it refused appends.

**How it showed.** A node with 130,000 streams of 900 bytes had 87 MiB free. One read of each stream after a restart, or one wave, took that to 0.
The wave stopped with 18,630 streams frozen, a deletion freed nothing, and a restart did not help.

**Cause.** An election, a move or a deletion writes a stream's whole state again, with a small stream's events in it, and nothing refuses those.
The replaced states go only by a merge with the oldest run. That was begun only if it needed at most half of the spare room, which on a full node it never did.

**Fix.** Appends and replication leave free the room for that merge, for one spill of states, and for the growth at which the merge is due (`StateRoom`). Merges of history do not count on that room.
On an almost full disk the merge is due when an eighth of the states may have been replaced. It then runs at full speed before the next spill, also after a restart.
It is tried once for each spill, so a spill never waits for room to merge. What a merge writes, and how it commits, has not changed.

**Test.** `AlmostFullTest.statesCanBeWrittenAgainAndAgain` and `powerCutsInTheMergeOfStatesLoseNeitherStatesNorRoom`.

**Cost.** A node refuses appends earlier. With 127 MiB of states it keeps about 198 MiB free instead of 87. With 1 GiB of states in one run it would keep 344 MiB.
The addition is at most 2.125 times the size of the states. An almost full node rewrites all its states whenever an eighth have changed, and its spills wait meanwhile.
A clean stop during that merge leaves its buffer to the next start's replay.

**Not covered.** The room is kept only from Streamlift's own events. It is not there if another program takes it, or if an earlier build filled the disk. The merge is then tried all the same, but leaves the room of one table's rewrite.
The first fix let it take that too. A tester found that what it had written stayed when it was abandoned, and took the room that deletions need (`AlmostFullTest.aMergeOfStatesThatCannotEndDoesNotTakeTheLastRoom`).
Not beginning such a merge at all failed: the estimate is an upper bound, and a merge that would have fitted was put off until the disk was full.

**A second hole,** which the same tester found. A merge of history respected the kept room only when it began. If appends then filled the disk, it ran on into that room. It is now abandoned before that (`AlmostFullTest.aMergeOfHistoryThatIsUnderWayLeavesTheRoomThatIsKeptForStates`).
