# A group's token could end a node through the metrics

**Found by.** An outside test of the feed, by a model.

**How it showed.** A worker's token wrote a checkpoint of 1 MiB to each of 256 leases. The next scrape ended a node of 512 MiB with `OutOfMemoryError`.

**Cause.** The status read and decoded all of a group's leases at once, and kept the results. A checkpoint of tiny names takes twenty times its size when decoded, and no bound applied.

**Fix.** The decoder refuses a checkpoint that has more bytes, or more streams, than a worker would save. The status reads eight leases at a time, keeps only counts, gives a group up at its first unsound lease, and stops when its caller has. It also skips the other names that a token has made under its group.

**Tests.** `FeedLimitsTest.checkpointsThatATokenHasFilledEndNoNode`, and `FeedOverHttpTest.aCheckpointOfMoreStreamsThanAWorkerWouldSaveIsRefused`.
