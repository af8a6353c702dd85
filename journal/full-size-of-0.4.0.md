# Where the time goes at full size, in 0.4.0

An outside study, by a model, made one run of release 0.4.0 (`23fa5ce3`). It played Hearthline through `bin/many-machines`: 38 million streams, 250,000 appends a second and 6 million tails, with 140 + 20 nodes and 64 runners on four cores each, and three members on eight.
Disks were capped at 125 MiB/s, and caches were dropped. The workload is `workloads/hearthline-limits.json`. The hosts stole 3 to 5% from the median machine and up to 59% from the worst, and the latest runner's lag p99 was 67 to 249 ms, so **no latency here settles a target.**

| second | done from outside |
|---|---|
| 90 | The runner starts the wave of 5 million, a quarter of them onto the new nodes. |
| 255 | `wave start --all --factor 3 --finish-in 6m`, which overruled the last 1.4% of that wave. |
| 505 to 575 | The registry's leader is killed, and started again. |
| 681 to 725 | A whole zone is killed with no closing of its connections, and started again: 53 nodes and a member. Unflushed writes were not dropped. |

**Every check held**, over 229 million events that were read back and 6 million tails. All 38 million streams were at factor 3 at about second 895. The report says "incomplete" because the first wave was overruled.

| | no wave | the 5 million | its first 40 s | the rest: busy streams | its idle ones | while a member took a snapshot |
|---|---|---|---|---|---|---|
| **s that it took**; the target | | **over 165**; 120 | | **640 in all**, with both faults; 420 | | |
| **s that the busiest disk needs** to write once what it is sent | | **18** | 7 | 21 | 15 | |
| s that the registry needs, at its best rate here of 105,000 moves a second | | 48 | | 315 in all | | |
| s that were measured | 30 | 165 | 40 | 70 | 230 | 55 |
| moves; GB copied | | 4,917,927; 96 | 108,889; 51 | 238,350; 278 | 22,450,432; 150 | 1,536,243; 7 |
| s until half of those moves were made; 90%; 99% | | 89; 141; 160 | | | | |
| s until half of the senders had ended; 90%; the last | | 157; the rest were overruled | | | | |
| % of a node's machine: user code; kernel; stolen; idle | 10; 30; 7; 52 | 15; 35; 7; 42 | 16; 35; 7; 42 | 17; 42; 6; 35 | 17; 35; 6; 42 | 14; 34; 7; 44 |
| % of its loop: computing; in the kernel; waiting for a core | 20; 13; 11 | 28; 15; 17 | 25; 13; 18 | 27; 14; 26 | 37; 16; 18 | 30; 15; 16 |
| % of the time that its disk was busy | 22 | 24 | 22 | 26 | 24 | 24 |
| % of a sender's time held by its own pace; its targets; the registry | | **64**; 14; 10 | **90**; 1; 0 | **81**; 7; 0 | **73**; 2; 17 | 19; 1; **77** |
| mean ms of an append in its leader: queued; loading; its flush; its peers | 0.5; 0.2; 2.4; 7.5 | 0.9; 0.5; 3.3; 10.4 | 1.2; 0.9; 4.3; 13.2 | 1.8; 1.8; 4.6; 14.3 | 1.2; 0.4; 2.9; 8.3 | 0.7; 0.3; 2.1; 6.4 |

| phase | before | the 5 million's first 140 s | its next 25 | the rest, to second 500 | to second 675 | zone lost | zone back |
|---|---|---|---|---|---|---|---|
| append p50; p99, in ms | 13; 223 | 17; 352 | 15; 247 | 21; 262 | 17; 115 | 38; 1,606 | 19; 332 |
| a bare round trip's p50; p99 | 3.9; 79 | 4.0; 92 | 4.0; 131 | 4.2; 79 | 4.0; 52 | 6.1; 88 | 4.2; 81 |
| failed appends | 0 | **33,497** | 0 | **38,002** | 0 | 22,000 | 0 |
| the slowest delivery, s | 4.8 | **20** | 4.7 | **22** | 13 | over 30 | over 30 |

## What it says about speed

**The machines mostly waited**, for their own pace. The wave of 5 million takes over nine times its limit.

1. **The two kinds of work take turns.** Busy streams go first, and they cost bytes: the first 40 s copied half of the wave's bytes and made 2% of its moves, while the registry's apply thread, once it had counted, was mostly idle. Idle streams cost moves, and then the disks had little to do. The second wave spent 70 s in the same way.
2. **That first stretch also does the most harm**, to hot streams above all. Each runner lists its first failures, and those in the waves all came in a wave's first 105 s.
3. **Every sender is late, and not only a tail.** The median one ended at 157 s, against an aim of 120. Of the eight late ones that were listed, five lost under 8% to their hosts.
4. **The registry's ceiling is 105,000 moves a second**, with its apply thread at 90% of a core. That alone makes 38 million take 360 s. Its leader's compactions took another 1.7 cores.
5. **The p99 follows the worst hosts, and the wave triples their waits.** On nodes that lost under 2%, an append's mean went from 5.8 ms to 8.3. On the ten or so that lost over 25%, it went from 20 to between 56 and 67. Such a node still copied 8 to 20 MB a second while it refused appends.
6. **Two thirds of a machine's busy time lies outside the server**: 64% of a core against 181%, with no wave. That is the kernel's and the tunnel's work on packets. A loop spends a quarter of its runnable time waiting for a core, on a machine that is half idle.

## Bugs that it showed

Causes here are inferred from the nodes' metrics. An outside test on one machine then reproduced what look like the first three, and traced them.

| | what happened |
|---|---|
| 1 | **Nodes refuse appends as "overloaded" in a wave, with no fault.** In the first wave, 25,721 were to two hot streams whose owners lost 40 to 50% of their time, and 7,776 to other streams. In the second, 35,130 were to three hot streams, on nodes that lost only 2 to 22%. On two of those, the mean of the stage `prepare` rose from 1 ms to between 420 and 700 for eight seconds, just as they gained 1,000 to 2,000 appends a second. That fits a new leader which loads a hot stream's recent ids. One of them refused some 200 other streams meanwhile. |
| 2 | **Hot streams at factor 3 wait for seconds when a zone goes or returns.** Six of the eight had a p99 of 1.8 to 5.0 s during the loss, and three had 2.6 to 10.6 s after the return. The guarantees say about a second. The other failures then were nearly all of streams that were still at factor 1 in that zone. |
| 3 | **Hot streams' deliveries come up to 22 s late in a wave.** The runners' own lag was not ruled out. |
| 4 | **A member that was away for 70 s needed a whole snapshot, which took 60 s.** Meanwhile the registry could survive no second fault, and made 28,000 moves a second instead of 105,000, with its leader two thirds idle. The leader logged "the registry's voters become" all three a minute before the third voted. |
| 5 | **`wave status` gives false estimates.** It said "4 h 43 min left" at the start of a wave with `--finish-in 6m`. Near the end it said about 50,000 a second and "1 s left" in all nine readings over two minutes, while the rate was 200 to 850. |
| 6 | **The last 60,000 streams took 160 s on an idle cluster.** They had been placed in two zones during the outage. |
| 7 | 4,854 appends of one hot stream were refused in the first ten seconds, as 6 million tails opened. |
| 8 | The runner reports an overruled wave as "someone cancelled it". `bin/where-time-goes` prints negative figures for a span in which a server restarted. |

## A twentieth, on one machine

`hearthline.json --scale 0.05 --connections 256 --drop-caches`, with a new seed and phases of 30, 10, 130 and 20 s, in turn with 0.3.0. Every check held in all six runs.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Append p99 in the wave, ms | 9.9; 8.6; 10.8 | 7.7; **failed**; 5.8 |
| Its limit | 6.8; 6.4; 6.8 | 6.5; none; 6.3 |
| The wave, s | 79; 76; 79 | 118; 199; 117 |
| Delivery p99, ms | 11; 10; 13 | 22; 15,073; 21 |
| Stolen, % | 0.5; 0; 0 | 0.8; **30**; 0 |

So all 37 limits held in one run of three. In the run whose host stole 30%, **1.47 million operations failed**, and appends were still failing in the last phase. The runner's lag p99 was 2.9 s then, so the store's share in that is not known.
