# Bulk gRPC appends were dropped in a short outage

**Found by** an outside test of [the fix for stalled streams](batch-append-waits-for-a-dead-stream.md). 70ac8b2b does not have the bug.

**How it showed.** Of 1,000 pipelined appends of 40 KB with a deadline of 60 s, 896 failed in a clean restart of their stream's owner. In a pause of 6 s, numbers 103 to 431 failed and later ones were stored.

**Cause.** To reach the appends of other streams, a BatchAppend read past those of a stalled stream, and dropped all but 4 MiB of them.

**Fix.** Nothing is dropped. The call reads on for up to half of the node's memory for gRPC, and is held back after that. The stalled bytes are now summed by a timer, which replaced five places that kept a running total.

**Failed and rejected.** The first patch gave a call with only one stream 10 s instead of 2 s. One earlier append to another stream defeated that, as did a longer restart.
Dropping only when another stream waits cannot work, since what waits is unknown until it has been read. Refusing a stream's later appends after a dropped one has no end, since the node cannot tell which were sent before the caller heard of the failure.

The backlog then made its call the largest holder, and an outside test had it evicted by 25 reads. It is now pinned.

**Tests.** `StalledStreamTest.aBacklogOutlastsAShortOutageWholeAndInOrder` and `aCallIsNotEvictedForWhatItHasPinned`.

**Cost.** A backlog beyond that memory delays the same client's other appends until its deadlines pass. One ordered channel and bounded memory leave only a choice between that and dropping. `grpc-appends-wait-for-a-dead-node` shows it.
