# Long copies go one after another

**Problem.** A node that [takes long histories](history-channel.md) wrote each byte about twice. A spill gives a stream a table of its own from 1 MiB on, and merges adopt such tables without copying them.
But the pacer served all long copies in turn, so a spill held a little of each.

**Options.** The copy with the least left could go first, but a giant would then be left for last, when nothing can hurry it. A fixed number of copies for each target needs to learn of each copy's end, and is too few on a long link.

**Chosen.** In the pacer's line for one target, the copies of busy streams go first and take turns, and the others go oldest first. When the first is waiting for its disk or its window, the budget goes to the next, so as many run as the pace needs.

**Measured.** Three nodes took 100 streams of 8 MB from factor 1 to 3, among 4,900 short ones, under a cap of 35 MiB/s. They shared four cores and kept their data in memory, and each build ran once. The counts end about 40 s after the wave.

| MB, on all nodes | before | after |
|---|--:|--:|
| Copied | 1,655 | 1,655 |
| Spilled | 1,676 | 1,675 |
| Merged | 1,029 | 469 |
| Times that a copied byte was written | 1.63 | 1.30 |

The wave took 22 s in both. The merges include those of the 860 MB that the nodes held before it.

**Not shown.** The aim was 35 MB/s within 2 ms of the usual p99 on a disk of 125 MiB/s, and 100 MB/s unpaced. We measured no latency. A wave with pacing turned off gains nothing, since no copy then waits in the line.

**What went wrong.** The first run asked for 120 long streams. The runner raises the number of streams to 10,000, so it loaded 100 GB into memory. Long streams belong in `giants`.
