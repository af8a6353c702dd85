# A node's budgets together exceeded its heap

**Found by** a review of the bounds on memory. `SmallHeapTest` had pushed at only one at a time.

**How it showed.** A node with 256 MiB was given tails in sets, unfinished native frames, HTTP bodies and gRPC messages, each within its bound. It ran out of memory.

**Cause.** Six classes each took their own fraction of the heap. Those of the ports added up to about twice the heap.

**Fix.** `HeapPlan` alone divides the heap. The ports' budgets keep their sizes, and share one `BudgetPool` of what the other parts leave. When that is exceeded, the budget that holds the most evicts. What cannot be evicted may take four fifths.

At first the pool evicted a customer's small request, because it spared an attacker's large one that was still growing. It also measured strangers against a capacity that the budget could no longer reach.

Fixed fractions that fit were rejected, since each limit would have fallen to a fifth. Letting budgets borrow from a common reserve was rejected too: whoever came first would keep it, and others' large requests would be refused.

The bounds within the core's third [were joined later](core-exceeds-its-third.md).

**Tests.** `HeapPlanTest`, and `SmallHeapTest.manyLimitsAtOnce`.

**Cost.** On a small heap all sets together hold half as many tails, though one set holds almost as many as before. Callers may be evicted below one limit while others are nearly reached too.
