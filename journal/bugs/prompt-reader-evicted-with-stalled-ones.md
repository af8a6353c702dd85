# A reader that kept up was evicted with stalled ones

**Found by** `SmallHeapTest`, which failed now and then in CI, and by outside tests of limits and connectors.

**How it showed.** The test read the end of the customer's connection. In a loop of the same steps on 70ac8b2b, the customer's call was reset in round 205,
and the node closed the silent connection 120 s later. The test ignored the reset, and the ping at 60 s kept its read from timing out.
Besides, one large event ended hundreds of prompt tails, late joiners were evicted, and stalled sets ran a node out of memory.

**Cause.** Each reader was charged for a whole shared batch, and nobody for its encoding. 400 readers of one megabyte counted as 400, so `Budget` evicted them,
and until they had gone it evicted any share of that caller that grew.

**Fix.** The events of tails have left `Budget` for one `TailMemory`, which both ports share. A batch and its encodings count once. A tail for which there is no room pauses,
and is woken in its turn. Only a reader that has taken nothing for 3 s is evicted, and only while others wait. Large messages leave in slices, so that progress shows.
Exempting small shares in `Budget` was considered, but would still have evicted prompt readers of large events.

Two related faults went with it. A few busy tails kept a set's backlog above the mark at which others start; a tail now makes way after 128 KiB.
And a steady slow reader was cut off as idle, since Linux reports room only when a third of a socket's buffer is free; `WriteProbe` now retries a blocked write twice a second.
These two were checked with the outside scripts, and have no test here yet.

**Tests.** `TailMemoryTest`. `SmallHeapTest` now fails at a reset, and has a subscriber of the stalled ones' own stream and token read all of it.

**Cost.** Tails may take another eighth of the heap. A paused tail fetches its batch again, and may wait some seconds behind stalled readers. Speed was not measured.
