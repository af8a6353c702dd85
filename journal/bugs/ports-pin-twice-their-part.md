# The ports could together pin twice their part of the heap

**Found by** a reading of [the pool of budgets](budgets-together-exceed-the-heap.md). It was not seen on a real node.

**How it showed.** With the plan for a heap of 256 MiB, tails in sets, HTTP requests and stalled gRPC appends pinned 216 MiB of a pool of 107. In a second test, tails in sets had 1,798 of 4,000 idle native connections evicted, though those held less.

**Cause.** The limit of four fifths applied to each budget, and not to their sum. And when the pool was full, the budget with the most *evictable* bytes paid, whoever held the most.

**Fix.** All pins together stop at nine tenths. In a full pool, a budget that has pinned more than any other could evict is refused. A thirty-second may always be pinned, so replication links and small requests are not affected.

**Tests.** Two cases of `HeapPlanTest`.

**Cost.** While sets fill their part of a small heap, large HTTP requests get 503.
