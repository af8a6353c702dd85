# A full disk stopped a node for good

**Found by.** The outside review of `90fe847`.

**How it showed.** One writer filled the disks of all three replicas. The nodes stopped, and every restart failed for want of room, so nothing could be read or deleted.
With nobody writing, the merge of one long stream did the same to disks that were 63% full, and the restart then failed beside the merge's own abandoned output.

**Cause.** Nothing asked how much room there was, except before a new copy. A merge commits only between two streams, so it copies a long one whole. What a crash left behind was deleted only after the first spill, which needs room itself.

**Fix.** The end of the disk is divided (`DiskSpaceGuard`). Three journal segments are kept free, and as much as has yet to be spilled. Above that there is room to rewrite the largest table, which a follower does not use for events,
and above that one more table, which a leader does not use for appends. Merges are planned to need at most half of what is spare, and are abandoned if that runs out. A start on a full disk first deletes
drafts, unlisted tables and the segments that it does not need.

**Not fixed.**
- A member that is full and has fallen behind cannot stand in for one that dies, so that stream waits until one of the two is back with room.
  Later, repair was made to replace such a member after the grace period, as if it were down (`FullMemberTest`). Leaders report who lags, but not on which streams, so it leaves all that it shares with such a leader, until that has given it room. A death within the grace period still makes the stream wait (`FrozenStreamIssues`).
  That wait is now in the fault model. The idea of reading without the mark, when the winner's whole log is known to be committed, fails on that very test: the restarted leader has 31 events and knows 30 to be committed.
  Journalling the commit point would only shorten that window. Repairing at once would too, and would move every stream off a node that is full only during a merge. `FullMemberTest` shows what is served meanwhile, and that room ends the wait.

**Tests.** `FullDiskTest` in the simulator; `aLongStreamIsMergedOnlyAsFarAsThereIsRoom` and `aMergeWhoseRoomIsTakenGivesBackWhatItHasWritten` in `UpkeepTest`; `StorageEngineTest.aStartOnAFullDiskFirstDeletesWhatNothingNeeds`.

**Cost.** Appends are refused with at least 88 MiB of the disk still free: more by what is not yet spilled, and up to about 570 MiB beside the largest tables. No format changed.

**A bug that the fix caused.** A full node used to stop, so its replicated streams failed over. Once it stayed up, it kept the lead and refused their appends, although a majority had room.
It now hands a stream over at its next append, and is given none back while it is full. `FullDiskTest.aFullLeaderPassesItsStreamsOnAndTakesThemBackOnceItHasRoom` shows it. A full leader of a stream that is moving still refuses appends until the move ends.
At first an heir that was slow gave the stream back to the full node, which passed it on again, every few seconds. A slow leader now passes over full members (`FullDiskTest.aSlowHeirDoesNotGiveTheStreamBackToAFullNode`).
