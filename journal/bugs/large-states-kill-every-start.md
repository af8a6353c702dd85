# A node ran out of memory after every start

**Found by.** The outside review of `90fe847`.

**How it showed.** A node with a heap of 256 MiB was killed a few times while 300 streams took one append of 1 MB each. From then on it died half a minute after every start, with no client.

**Cause.** A replica's sealed state holds its uncommitted events, and after a crash the last append of each stream counts as uncommitted. Scans and loads of states were bounded by count alone: 128 to 4,096 at a time.

**Fix.** A page of a scan, and of the bulk load behind a comparison, ends at 1 MiB. The cache loads states over 8 KiB apart from the others, a page at a time and only while sealing keeps up.
It counts their uncommitted events, evicts the idle ones once those take a quarter of memory, and beyond that lets the node lead no more of them. A follower's loads never wait for that bound, or nodes
that were each full of their own streams would wait for each other. The journal's replay checks its memory after each change instead of after each batch.

**Tests.** `StorageEngineTest.scansAndLoadsOfLargeStatesAreBoundedInBytes`, the two tests of large tails in `EventsInMemoryTest`, and `LargeAppendsTest.replicasWhoseStatesFillManyPagesAreAllScannedAndServed` and `aRollbackIsFoundBeyondPagesOfLargeStates`.

**Cost.** A replica with a large state takes a second trip to storage to load, and scans of such states take more pages. No format changed.
