# One client could run a node out of memory by reading

**What.** 2,000 pipelined reads of a 1 MiB event, about 30 KB of requests, ended a node with a 512 MiB heap. Each read was charged 8 KiB on arrival, and all their pages
were built before any reached the connection, whose own limits therefore never came into play. Many subscriptions catching up at once had the same shape.

**How found.** By `BadInputTest.aClientThatAsksForMoreThanTheHeapAndReadsNothingHarmsOnlyItself`, on its first run against real processes.

**Fix.** `ReadBudget` counts the bytes being read for clients until they are handed over. Reads beyond it wait, and one whose client has meanwhile fallen behind is refused.

**Lesson.** Both sides of the hand-over were bounded, and the gap between them was not. Bound a request by what it can make the node produce, not by its own size.
