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

**Not shown then.** The aim was 35 MB/s within 2 ms of the usual p99 on a disk of 125 MiB/s, and 100 MB/s unpaced. We measured no latency. A wave with pacing turned off gains nothing, since no copy then waits in the line.

## The latency, measured later

Three nodes with one loop each served 4,700 appends a second at factor 1, on 16 cores of their own, and took streams of 46 MB to factor 3. [The rig](variants/storage-rig.py) ran once in each form, so the first two rows do not show a difference.

| | MB/s in, and as much out | append p99 meanwhile; afterwards, ms | written for a copied byte |
|---|--:|--:|--:|
| Capped at 35 MiB/s, on a disk in memory that is held to 125 MiB/s | 34 to 44 | 2.6 to 3.7; 1.8 | 1.0 |
| The same with [the changes for peaks](writing-less.md) | 34 to 37 | 3.5; 2.0 | 1.0 |
| Unpaced, on a real disk | 151 over the wave, and 222 to 271 at its height | 18.7; 2.9 to 3.8 | 1.0 |

So both aims are met at a fixed pace, and needed no further change. The writes were counted until about 10 s after the wave, when merges had hardly begun. At 37 MB/s each way, a byte cost the loop 1.6 ns at each end, and the reader, the channel and the spill about 2.5 each. A profile has next to nothing in Java, so that is the waking of threads for each piece of 128 KiB. Larger pieces would be cheaper, but 512 KiB are 4 ms of a link of 1 Gbit/s, ahead of the appends.

**What went wrong.** The first run asked for 120 long streams. The runner raises the number of streams to 10,000, so it loaded 100 GB into memory. Long streams belong in `giants`.
