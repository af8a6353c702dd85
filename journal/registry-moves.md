# 100,000 moves a second

**The problem.** `bench registry` gave 40,700 moves a second, and all 38 million streams in 15 minutes need 42,000.

**The benchmark was at fault too.** A pretend node went on with a job while it was still listed, and compared whole jobs. A job's count of streams changes with every heartbeat, so each node dropped its pass twice a second, paused for 0.3 s, and scanned from the start.
That figure was also for 5,000 nodes and a million records. The run was not repeated, so the share of each cause is not known.

## Where the time went

A move is two changes, a plan and a promotion. The limit is the one thread that applies them. With 140 nodes, that thread was 36% of a member's processor time, inserting 15%, the network 10%, and compacting 8%.
A third of the thread's time was reading the rows of plans. Its other work was flat: maps, counts by shape, and encoding.

| option | verdict |
|---|---|
| A plan carries its row, so nothing is read | Not built. The member must still know that the row has not changed, and would have to trust a node's copy. |
| Keep the rows that a node's scan for work has read | Not built. Only one member answers that scan, and all three apply the plan. |
| Read the rows on other threads while Raft commits the command | Chosen (`Prefetcher`). The rows of the last 16 commands stay in memory and take precedence, so an early read cannot be stale. |
| Let commands go on while a node scans for work | Also done. A page of 8,192 rows, or of 1,024 left copies, held the lock. |
| Give lookups their own threads | Also done. It shows no gain below, since followers take the scans while they are up. |

These were timed together, so **none has a figure of its own**. The runs alternated on 16 cores of a quiet 32-core machine, with 140 pretend nodes, a wave of all 2 million records, batches of 64, and 5,000 lookups a second. Both sides had the mended benchmark.

| | before | after |
|---|---|---|
| moves a second | 112,300; 131,600; 130,600 | 152,300; 156,100; 151,000 |
| the applying thread for each move, µs | 7.1; 6.1; 6.2 | 4.7; 4.6; 4.6 |
| a member's whole process for each move, µs | 25.0; 21.3; 21.6 | 24.7; 24.3; 23.2 |
| bytes written to files and sockets for each move | 278; 283; 279 | 279; 270; 272 |
| lookup p99, ms | 8.8; 7.9; 8.1 | 8.8; 8.6; 7.3 |
| the same for a linearizable lookup | 27; 21; 27 | 20; 19; 18 |

So the thread's limit rose from 160,000 to 215,000 moves a second, and **the whole process costs about a tenth more**. No bytes were saved. At 100,000 moves a second they are 28 MB/s, so the disk is not the limit.

## With 38 million records

One run had all three members and the pretend nodes on three cores of a busy machine. The first stream moved after 1.2 s. A move cost a member 32 µs, 9.2 of them on the applying thread, and 400 bytes. The cores allowed 26,100 moves a second.
With 2.5 million records and the earlier code, the same cores had given 27 µs and 30,500. Compacting was 18% of the profile, and no longer 8%.

By those costs, 42,000 moves a second take 1.4 cores and 17 MB/s on each member, and 100,000 take 3.2 cores. **That is an estimate**: this size has not run with cores enough.
