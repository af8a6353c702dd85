# After a large import, or a failover, a stream refused even single events for minutes

**Found by.** A tester of the [fix for ids in bulk appends](id-from-the-middle-of-a-bulk-append.md), which had caused it.

**How it showed.** A node with a heap of 600 MiB took 10.56 million random ids, and that stream then refused every append for over 215 s. So did a stream that a failover had put beside another large import.

**Cause.** Any append was refused if over a million recent ids had no filter. And a new leader made filters only from the share that imports have, which another stream might have used up.

**Fix.** Only appends of more than eight events are refused, since only they add to what must be searched. A leader that loads ids while memory is short makes filters of half the size from the reserve.

**Test.** `EventIdsTest.anImportThatIsRefusedLeavesItsStreamTakingSingleEvents`. `BulkIdsTest` covers the smaller filters.

**Cost.** Until those ids expire, each small append to such a stream reads about a million of them. The import itself is still refused, and a second one beside it after about a million ids.
