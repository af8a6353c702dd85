# The core's bounds together exceeded its third of the heap

**Found by** the review of [a node's budgets](budgets-together-exceed-the-heap.md), which left this part open. An outside test of slow disks then killed a real follower with 256 MiB and eight loops within 7 s, with 20 events of 1 MiB a second.

**How it showed.** A simulated node with the 85 MiB that a heap of 256 MiB gives its core had 30,000 subscriptions and a slow disk. Reads, appends and replicated events of 1 MB then made it hold 119 MiB, with each within its own bound.

**Cause.** A dozen holders each took a fraction of the core's memory, and the fractions added up to about three. Several also had a floor of 8 to 32 MiB for each loop, and a large machine got 16 loops on any heap.

**Fix.** Every holder reports its size to one count for the node (`CoreMemory`), and asks it before it grows. The holders keep their own bounds. `Claim` orders what gives way first, as a kernel's watermarks do: idle replicas, subscriptions, ids and loads among what stays, and late seals, reads, requests and replication among what passes. What stays stops below all of the latter, so it cannot freeze a stream. Each loop has 24 MiB beyond the last watermark for the append and the reads that it has just admitted, and by default there is one loop for each 256 MiB of heap at most. The real case then held for its 40 s, still with eight loops. An explicit `--loops` is now also limited, to one for each 120 MiB. The start is not refused, since that would stop an upgrade.

| option, reasoned and not built | why not |
|---|---|
| Fractions that add up to one | Every documented limit would fall to a third, also on a node that reaches only one. |
| One watermark for everything | Subscriptions never end, so they could hold a node at the mark, and have appends refused for good. |
| Borrowing from the ports' part | Ids cannot be given back for four minutes, so callers would be evicted for another caller's import. |

**A fault in the first version.** It refused loads once what stays had passed 81%. An outside test tailed 33,000 streams on 256 MiB and then wrote to them. Their replicas grew by the few ids that each may keep unasked, and could not be evicted, so the node refused every other stream until the tails closed. What stays now counts for 81% at most, and ids always have half of their bound. So that growth is outside the sum, which is open. Charging each tail for it would cut the documented number of subscriptions to under half, and freeing those ids under pressure was not built.

**Tests.** `CoreMemoryTest` is the case above, and now peaks at 63 MiB. `ShardMemoryTest` fills every claim in random orders, and `HeapPlanTest` adds the core to the other parts.

**Cost.** A node that is near several bounds refuses sooner, with a retryable error. On 256 MiB, idle replicas are evicted from 34 MiB on, where it was 43. A small heap on a large machine has fewer loops by default. The cost in speed, a few reads of two shared counters for each append, was not measured.

**What it does not show.** The sizes are the holders' own estimates. On a small heap the collector takes 2 MiB for an array of just over one. With more loops than the default, their spare room is not all covered. Small structures that are bounded by a count, such as questions for the registry, are not in the sum.
