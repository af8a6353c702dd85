# A merge destroyed a chunk that it could not read

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**How it showed.** A sound chunk was read wrongly three times in a row during a merge, or the disk refused it for ten minutes. It was damaged for good afterwards, and at factor 1 its events were lost.

**Cause.** The merge wrote out the wrong bytes, so as not to hold up all later merges, and then deleted its input, which had the right ones.

**Fix.** A merge that meets such a chunk is abandoned, unless other entries cover the chunk. The table stays as it is, and later merges go round its run (`Obstacles`). Once the chunk can be read, or has been mended or deleted, the table is rewritten.
Such runs do not count towards the number at which spills stop, so damage cannot stop a node's appends. Two merges at once also no longer each leave out one of two copies on the strength of the other (`LeftOut`); that was found by reading.

**Tests.** `MisreadTest.aChunkThatIsMisreadThroughoutAMergeIsKept`, and `UpkeepTest.mergesGoRoundASectorThatStaysBadAndKeepItsBytes` and `damageInManyRunsDoesNotStopTheSpills`.
They replace two tests that required the chunk to be carried along as damaged.
`UpkeepTest.twoMergesDoNotEachLeaveOutOneOfTwoCopies` shows the second bug. `StoreModelTest.andOneWhoseChunksCannotBeReadForAWhile` abandons merges inside long streams, among mends, deletions and power cuts.

**Cost.** While a damaged chunk has no mend, deleted history in its table (about 32 MiB) is not freed, and reads search about two more runs. The format is unchanged.
