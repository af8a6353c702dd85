# Where the time goes at full size, in 0.5.0

**The questions.** Do the new pace, the handover in two steps and the cheaper moves end both waves in time, with no failed operation? Does a hot stream then get through the loss and return of a zone? A twentieth has neither the registry's load nor enough machines for a tail, and it [served as the rehearsal](two-loops-on-four-cores.md).

**The run.** `workloads/hearthline-limits.json --connections 256` ran once through `bin/many-machines`, at `e56575b63`, on the same sizes of machine as [0.4.0's run](full-size-of-0.4.0.md). There were 140 + 20 nodes and 64 runners on four cores each, and three members on eight. Disks were capped at 125 MiB/s, and caches were dropped. [The summary](runs/machines/18-full-size-of-0.5.0.txt) has the rest.

The hosts stole 2 to 3% from the median machine and 48 to 66% from the worst, and the latest runner's lag p99 was 79 to 201 ms. So **no latency here shows a target met.** The hosts of 0.4.0's run were somewhat worse, at 3 to 5%, and each build ran once, so the comparisons are rough.

| second | done from outside |
|---|---|
| 90 | The runner starts the wave of 5 million, which ends at 249. |
| 256 | `wave start --all --factor 3 --finish-in 6m`, which ends at 596. |
| 513 to 583 | The registry's leader is killed, and started again. |
| 690 to 734 | A zone of 53 nodes and a member is killed with no closing of its connections, and started again. Unflushed writes were not dropped. |

**Every check held, and no append or read failed**, over 229 million events that were read back and 6 million tails. **279,446 deliveries came over 30 s late**, nearly all of one hot stream.

| | no wave | the 5 million | the other 33 million | of which, with a member dead |
|---|---|---|---|---|
| **s that it took**; the target; in 0.4.0 | | **159**; 90; over 165 | **340**; 360; 640 | |
| **s that the busiest disk needs** to write once what it is sent | | **15** | **33** | |
| s that the registry needs, at its best rate here of 148,000 moves a second | | 34 | 223 | |
| moves; GB copied | | 5,000,000; 96 | 33,011,080; 550 | 5,103,806; 53 |
| s until half of those moves were made; 90%; 99% | | 54; 92; 124 | 165; 272; 297 | 20; 36; 55 |
| s until half of the senders had ended; 90%; the last | | 111; 129; 159 | 312; 324; 340 | |
| % of a node's machine: user code; kernel; stolen; idle | 11; 31; 5; 54 | 15; 36; 5; 44 | 18; 38; 4; 39 | 17; 36; 4; 43 |
| % of its loop: computing; in the kernel; waiting for a core | 19; 13; 10 | 27; 15; 16 | 35; 15; 21 | 33; 15; 17 |
| % of the time that its disk was busy | 21 | 22 | 24 | 23 |
| % of a sender's time held by its own pace; its targets; the registry | | **65**; **22**; 5 | **72**; 17; 2 | 56; 23; 5 |
| mean ms of an append in its leader: queued; loading; its flush; its peers | 0.5; 0.2; 2.4; 7.1 | 0.8; 0.2; 2.7; 8.2 | 1.3; 0.3; 3.2; 9.7 | 0.9; 0.3; 2.3; 7.2 |

| phase | before | the first wave | after | the rest, to second 500 | to second 675 | zone lost | zone back |
|---|---|---|---|---|---|---|---|
| append p50; p99, in ms | 12; 233 | 14; 212 | 12; 194 | 20; 190 | 14; 96 | 16; 311 | 14; 152 |
| the same in 0.4.0 | 13; 223 | 17; 352 | | 21; 262 | 17; 115 | 38; 1,606 | 19; 332 |
| a bare round trip's p50; p99 | 3.5; 84 | 3.7; 113 | 3.5; 128 | 3.7; 72 | 3.5; 46 | 3.6; 45 | 3.5; 68 |
| failed appends; in 0.4.0 | 0; 0 | 0; 33,497 | 0 | 0; 38,002 | 0; 0 | 0; 22,000 | 0; 0 |
| the slowest append, s | 1.2 | **2.7** | **2.2** | **3.3** | 1.9 | **5.5** | **15.5** |
| the slowest append of a hot stream, s | 1.1 | 1.4 | 0.2 | 2.0 | 0.9 | 0.7 | **15.5** |
| the slowest delivery, s | **over 30** | **11** | **2.1** | **over 30** | **12** | **8.0** | **12** |
| stolen from the median machine, %; the latest runner's lag p99, ms | 2.6; 79 | 3.1; 191 | 1.9; 142 | 2.5; 168 | 2.6; 81 | 2.1; 99 | 2.0; 98 |

The first wave's p99 was 1.09 times that after it, where the target allows 1.25. The phase after it holds the wave's last 19 s, in which under 1% of its moves were made. In 0.4.0's run the zone was lost while streams were still at factor 1, which explains most of its failures there.

## What stands in the way

**The machines still mostly wait.** The first wave takes 4.7 times what the registry needs, and 11 times what the disks need.

1. **The wave onto the new nodes sets the first wave's length.** The two kinds of work now run together, and 90% of the moves were made in 92 s, against 141. But after 85 s, 97% of the streams that grow in place had moved, and only 53% of those bound for the 20 new nodes. Each of those takes over three times the copies that an old node does, and one was slow for a while. Seven of the eight last senders waited for their targets for 31 to 45% of their time, against 24% for the median one.
2. **The very last sender was a demoted owner of a hot stream.** It sent 1.8 GB, mostly at 10 to 24 MB a second, and its own pace held it for 64% of the time. Its hot stream left after about 120 s, and it then had over half of its idle streams still to move. Its host stole only 3%, but its appends queued for 7 to 13 ms throughout. The time from 90% of the senders to the last is 30 s, and 19 of those are this node's alone.
3. **The registry no longer holds a wave.** It made 115,000 moves a second while the deadline asked for no more, and 148,000 for the 17 s after its leader's death, with two members. Senders waited for it 2 to 5% of the time. So its ceiling on these machines is at least that, and 200,000 is not shown.
4. **The p99 is the hosts'.** It was 1.5 to 2.8 bare round trips in every phase without the loss of a zone.

## Bugs that it showed

| what happened | what is known |
|---|---|
| **One hot stream's appends took up to 15.5 s when the zone came back.** The other seven stayed under 0.25 s. | A node of that zone served it about 20 s after its start. For eight seconds the mean of its stage `prepare` was 0.5 to 1 s, although it already held 10 MB of ids. It counted takeovers from its ninth second on. So it may have won the stream in an election, which waits for no heir, and the retries that had piled up may then each have searched the disk. That guess was wrong, and [the cause](bugs/lagging-member-deposes-its-leader.md) has since been fixed. |
| **279,230 deliveries of one hot stream came over 30 s late**, from about second 310. | Its slowest append took 2.0 s, so late appends do not explain it, as we had [supposed](reopening-tails.md). Its runner lost 18% to its host, and was at most 0.6 s late in sending. Its records later showed that [the runner held them, and that the node then starved that connection's quiet tails](bugs/busy-tails-starve-quiet-ones.md). |
| **45 deliveries came over 30 s late before any wave**, in seconds 45 to 90. 0.4.0 had none. | Those that were listed were not of hot streams. New subscriptions now [yield to appends](reopening-tails.md), so those at a starved node may have opened that late. That guess was wrong, since a tail that opens late at the end is owed nothing. [Tails that were being reopened](bugs/resumed-tails-wait-for-new-ones.md) are the likelier cause. |
| Some other streams' appends took 5.5 s when the zone was lost. | The worst node's `prepare` had a p99 of 1.1 s then. The cluster made 18,000 takeovers a second. |

A member that had been away for 70 s voted again 40 s after it was invited, and one that had been away for 44 s after 4 s. The wave had nearly ended by then, so the run does not show what a catch-up costs it. No stream was placed during the zone's outage, so it does not show [the crawl of such streams](bugs/last-streams-of-a-wave-crawl.md) either.
