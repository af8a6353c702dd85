# A worker handled items of partitions that it had lost

**Found by.** An outside test of the feed, by a model.

**How it showed.** A second Java worker joined a slow one. The first went on with pages that it had read up to half a minute earlier, after the second had handled their erasure. An index that followed the guide kept 150 of 1,000 erased events and deleted streams.

**Cause.** Up to 1,024 items waited for the handler's thread, and nothing asked whether their partition was still held. A worker also took a partition without the holder's knowledge, so the two overlapped for up to two seconds in any case.

**Fix.** A worker asks for a partition. The holder drops the waiting items, waits for those that have begun, and then hands it over with its progress. Over HTTP an item has begun once it is sent. An item also begins only if the lease was renewed in the last eight seconds, which covers a pause. A handler that stalls in mid-item cannot be recalled, so the guide now says to make removals final.

**Cost.** A partition stands still while it is handed over, for as long as its begun items take and up to 0.3 s more. One whose lease cannot be saved stands still after eight seconds. `close()` waits up to five seconds for a handler.

**Tests.** The two cases of `FeedGroupLifeTest` that drop waiting items, and `FeedOverHttpTest.aPartitionIsHandedOverOnlyOnceItsItemsAreAcknowledged`. In every seed, the simulator fails if a worker begins an item that it read before another took over.
