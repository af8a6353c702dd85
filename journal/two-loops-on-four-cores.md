# Two loops on four cores

**The question.** [At full size](full-size-of-0.4.0.md), a node's one loop spent a quarter of its runnable time waiting for a core, on a machine that was half idle. Should a node with four cores have two loops by default?
One machine cannot answer that, since most of a real machine's work is on packets, and loopback has little of it. The same runs rehearsed the scripts and the faults of the run at full size.

**Method.** Two clusters ran side by side, each a twentieth of `hearthline-limits.json` with phases of 40, 20, 130 and 20 s, at `7cc122e0c`. Each had 7 + 3 nodes and three runners on four cores, and three members on two. Disks were capped at 125 MiB/s, and caches were dropped.
We meant to swap the two settings between the clusters after each run. A variable that leaked in our script gave both clusters two loops in the second and third runs, so there are five runs with two loops and three with one, and only the first pair ran at the same time.

Every check held in all eight. The figures are of the wave. **No run shows a target met**, since the hosts stole too much or the runners were late.

| loops | cluster | wave, s | append p50, ms | p99 | p99 in bare round trips | refused appends | cores of the ten servers | % of a core that loops spent waiting for one | stolen, % | lag p99, ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | B | 152 | 12.5 | 58 | 2.3 | 0 | 8.5 | 9 | 6.7 | 17 |
| 1 | B | 125 | 12.5 | 51 | 2.1 | 0 | 8.9 | 9 | 6.8 | 21 |
| 1 | A | 145 | 11.1 | 53 | 3.2 | 0 | 8.5 | 8 | 3.1 | 10 |
| 2 | A | 120 | 16.0 | 94 | 2.6 | 0 | 10.0 | 26 | 5.1 | 31 |
| 2 | A | 122 | 11.4 | 45 | 2.5 | 0 | 9.9 | 23 | 3.5 | 11 |
| 2 | B | 114 | 16.9 | 257 | 9.6 | **8,063** | 10.2 | 30 | 3.4 | 16 |
| 2 | A | 125 | 15.5 | 258 | 14.4 | **1,777** | 10.4 | 30 | 7.0 | 6 |
| 2 | B | 123 | 15.6 | 356 | 10.3 | **6,422** | 10.2 | 29 | 9.0 | 25 |

**The default stays at one loop.** Two loops took 17% more processor time, waited for a core three times as long, and had the worse median in four runs of five. Our reading is that a second loop halves the size of each batch and so sends more packets, while the kernel's work on packets is what a loop waits behind. We did not count the packets.

**What the refusals showed.** We traced the first case. The owner of a hot stream lost 40% of its time to its host, and had been demoted before the wave. It still copied 60 MB a second, since its 1.9 GB went first. Its heap grew by 1.6 GB in eight seconds meanwhile, because it read each piece of history once for each target. Its window then fell to 55 requests, and it went on copying 16 MB a second while it refused appends.
