# Large appends exhausted the heap, or overflowed a buffer

**Found by.** The outside review of `90fe847`.

**How it showed.** Appends of 1 MB to 400 streams with subscribers killed a node with a heap of 256 MiB. One import that was faster than the disk killed one with 400 MiB.
With 20 GiB for one loop, such an import overflowed the array that holds a stream's events, at 2 GiB.

**Cause.** Events stopped counting against the limit as soon as a seal was begun. A large append was sealed before it was committed, which frees nothing, so it then stayed in memory for ten seconds, uncounted.
Seals that waited for storage were not counted either, though each is a second copy. And one stream could take all of a limit that grows with the heap.

**Fix.** A stream is sealed early by what it has committed. Its uncommitted events go on counting until it can be evicted, and a seal counts twice until storage has applied it.
One stream may have at most 32 MiB of committed events in memory, as leader, follower, candidate or heir of a recovery. The journal's replay holds at most 512 MiB.

**Tests.** `LargeAppendsTest.streamsWithSubscribersDoNotKeepTheirEventsInMemory`; `eventsCountWhileTheyAreBeingSealed` and `oneStreamHoldsLittleHoweverLargeTheHeap` in `EventsInMemoryTest`.

**Cost.** An import that is ahead of the disk is refused sooner, and retries. No format changed.
