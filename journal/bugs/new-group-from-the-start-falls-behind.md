# A new group from the start was told that it had fallen behind

**Found by.** An outside test of the feed, by a model.

**How it showed.** On a busy feed that was older than `--keep`, 18 of 60 new groups got `fell_behind` at once.

**Cause.** The group stored the partition's first position, which expired before its tail opened.

**Fix.** The first checkpoint also has the partition's end at the group's creation. Until the group has taken in a notice, it may begin anywhere up to there. Storing only "the start" would have hidden a real gap from a group whose first worker died at once.

**Tests.** `FeedGroupLifeTest.aGroupFromTheStartIsNotToldOfWhatExpiresBeforeItsFirstItem`.
