# A worker's token was refused after a restore or a promotion

**Found by.** An outside test of other systems' bug reports, by a model.

**How it showed.** A token with the documented right on `$feed/ID/groups/NAME/` was restored or mirrored, and was then `forbidden` to work in its group.

**Cause.** The new cluster's feed has another id, and a token's grants cannot be changed.

**Fix.** An append right under `$feed/ID/groups/` holds for the same names in every feed (`Caller`). Rewriting the grants in a restore would not have done, since the next feed's id is not known then.

**Tests.** `FeedOverHttpTest.aTokenThatNamesAnEarlierFeedWorksForItsOwnGroupOnly`.
