# A false vouch took notices from the feed, and a group never got their events

**Found by.** The manual admitted it. An outside test of known leads, by a model, showed it.

**How it showed.** A false `cluster vouch` shortened a partition. A resting group never got ten events that their streams still had, and was told only `vouched`.

**Cause.** The streams' nodes had had those notices confirmed, so none offered them again. A group whose cursor lay beyond the shortened end would also have passed over new notices, once the partition had grown back to it.

**Fix.** The node that the vouch left out already saved the end of the partition to a file. It now appends those notices again, and deletes the file (`SavedNotices`). A checkpoint identifies the last event that it took, so a worker whose position went to another event ends with "lost".

Telling every group `fell_behind` after every vouch would have been simpler. But nearly all vouches are true, and each would have cost every application a rebuild.

**Still open.** If the node that was left out never returns, nothing has the notices, and the group is told only `vouched`.

**Tests.** `FeedLimitsTest.noticesInASavedCopyAreGivenBackToTheFeed`, and `FeedGroupLifeTest.aWorkerEndsIfAFalseVouchHasGivenItsPositionToOtherNotices`. `FeedIssues` shows what is open.
