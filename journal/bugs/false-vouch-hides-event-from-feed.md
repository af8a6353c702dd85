# A false vouch hid events from the feed

**Found by.** The feed's author knew of the first way. The second showed while its fix was being thought through, and a scenario then confirmed it.

**How it showed.** After a false `cluster vouch`, a group was told of the vouch, but was never given an event that had taken a lost event's position.

**Causes.** A confirmation named only positions. One that a paused collector held across the vouch counted for the new events, so no replica owed a notice of them.
And a worker took a notice for a repeat if the last event that it had handled was still there. A worker that was behind could have read that event in the new history, and the ones before it in the old.

**Fix.** A confirmation counts only in a log that ends in the ballot that it names. A worker drops a notice only once the registry has counted no vouch. [The feed's entry](../feed.md#a-false-vouch) has the options.

**Tests.** `FeedAfterFalseVouchTest`, whose first two cases failed before the fix. Its sixteen random stories passed even then. The model has a false vouch, and fails without the ballot. Each rule has a planted bug.
