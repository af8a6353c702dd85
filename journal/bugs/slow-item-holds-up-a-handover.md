# A slow item held up its whole partition during a handover

**Found by.** The manual admitted it. The simulator showed it: while ten items took 50 s, 12 of 20 other streams got nothing.

**Cause.** A worker that was asked for a partition stopped reading it at once, and then waited for the items that it had begun, however long they took. Over HTTP that may be a minute. An unavailable or slow stream is to delay no other.

**Fix.** The worker puts new items off for one second (`Tenure`). If some are still running by then, it hands over what it had put off and goes on, and tries again when those slow ones are done. The partition changes hands at any tick at which the application has none of its items. Each attempt waits twice as long as the last, since a busy partition whose items all take two seconds would otherwise never be handed over.

Handing over the partition without the slow stream would need a lease for each stream. Not waiting for the item would bring back two workers on one stream, by which an index kept erased events.

**Tests.** `FeedGroupLifeTest.aSlowItemHoldsUpNoOtherStreamWhileItsPartitionIsAskedFor`, and `aPartitionWhoseItemsAreAllSlowIsHandedOverInTheEnd` for the doubling.
