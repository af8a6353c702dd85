# Writing less during a peak

**Problem.** Three nodes that share a disk served 500,000 appends a second for 26 s, and then [merges filled the disk](journal-at-saturation.md). An event of 200 bytes cost each replica about 1,000 bytes of writes: 270 in the journal, 320 in spills, 350 in merges, and at first up to 140 more to fill new segments. The aim was 540.

## One switch, and not new defaults

Larger buffers and wider merges were first tried as plain settings. Each has a price that a node with Hearthline's load would pay for nothing.

| setting | its price at a low rate |
|---|---|
| Segments that are only allocated | A flush of 8 KiB took 0.35 to 0.39 ms in one, against 0.16 to 0.20 in a filled one. |
| Buffers of 512 MiB | The last piece of a long copy waits for up to two spills, which would be 20 s at the calm pace. |
| Merging 32 runs at a time | A cold page meets up to three times the runs, for good. |

So all three hang on one signal, that the journal grows by 48 MiB a second (`PeakMonitor`). That is the rate beyond which spills cannot keep up at their calm pace. A node with its share of Hearthline journals 8 to 17 MB/s, and sees none of it.

- **The merges that a peak cannot avoid.** At 100 runs, one merge at a time takes the oldest 20 of the small runs. The ordinary policy would take all 100 at once. They would go on counting until that had ended, so a second merge would have to run beside it, and the peak would cost two more writes of each byte and not one.
- **Merges from before the peak go on** at 16 MiB/s. If they stopped, their runs could not be rewritten, and a wipe would wait for the end of the peak.
- **The buffer shrinks by halves.** At once, it would be over full, and seals would wait for a spill of 512 MiB.
- **A spill keeps in step with the next buffer.** It used to rest until that was a quarter full, and then wrote at over twice the mean rate. Replicas spill at the same moments, so their bursts added up. This was not timed by itself.

**A wrong turn.** At first that pace held at every rate, and a hurried writer handed over two to four pieces at a time. With a buffer of 64 MiB, one stall of the machine then sent a spill flat out. In `WaveBenchmark`, with 35 MB/s copied on busy cores, the journal's wait at p99.9 rose from 1.0, 1.2 and 1.3 ms to 1.9, 2.8 and 3.0. Outside a peak a spill now never hurries more than it used to, and pieces are handed over as before.

## Measured

The old code, the new code and a variant were the three replicas of one cluster, on 16 cores and a disk that others were using. A million streams took 250,000 appends a second for 100 s. [The rig](variants/storage-rig.py) counts what each node writes.

| bytes for an append | journal | spills | merges | in all | in the last 20 s |
|---|--:|--:|--:|--:|--:|
| Before | 334 | 302 | 256 | 892 | 1,009 |
| After | 272 | 262 | 26 | 560 | 633 |
| After, with no events kept inside states | 270 | 248 | 9 | 527 | 608 |

The journal's column is the gain of allocating, and that of merges is the gain of waiting. The spills are less only because more was still in memory at the end. One node at factor 1 then took 486,000 appends a second for 100 s, and wrote 568 bytes for each, or 584 to 614 once its spills had begun.

**That is 3.0 bytes for each byte, where it was 5.0, and the aim of 2.7 is missed.** The event and its header are written twice, which is 464. The journal's records and padding add 40, the ids beside large chunks about 10, and states with their indexes and merges about 90.

- **Keeping no events inside states** saves 25 to 35. A cold page would then meet a chunk for each seal, and a new leader would have to read ids for nearly every stream. Not taken.
- **Sealing later** would halve the states, but a loop's memory for unsealed events is already used up after about 10 s at this rate, and a restart would replay three times as much.
- **Shorter records in the journal** could save 20, with a new format. Not built.

## Ten minutes, at a fifth of the size

One node at factor 1 had 200,000 streams, buffers of 103 MiB and a peak from 10 MiB/s. It was offered 100,000 appends a second on crowded cores, and served 79,000. The reading back was cut short, so this run checked no event.

| minute | bytes for an append | of which merges | runs of history at its end |
|---|--:|--:|--:|
| 1 to 5 | 596 | 16 | 76 |
| 6 | 594 | 21 | 90 |
| 7 | 694 | 111 | 105 |
| 8, 9, 10 | 820, 860, 829 | 230, 251, 233 | 98, 112, 106 |

So the number of runs stays level for one more write of each byte. At full size that merge must pass about 150 MB/s on one thread, which was not tried.

## Towards 500,000 a second

No quiet 32-core machine was free, so `saturate.json` was not run. Three nodes with three loops each shared 16 cores with the load, and were offered 400,000 appends a second for 45 s. A whole suite of tests was using the same disk. The runs are in their order, every check held, and at most 0.4% was stolen.

| | thousands served in each 15 s | p99 in each, ms | the load's lag p99 | bytes for an append, in the last 15 s |
|---|---|---|---|--:|
| After, with frames of 1 MiB | 300, 281, 258 | refusals throughout | 164, 21, 10 | 542 |
| Before | 399, 399, 239 | 107, 216, refusals | 6, 9, 31 | 988 |
| After, with frames of up to a segment | 381, 402, 400 | refusals, 317, 162 | 36, 8, 5 | 543 |

With such lags no run shows a target met, and the disk was not the same in any two. "After" also has that day's changes to the loop.

- **The first run found a limit that we had not seen.** The whole disk made only 611 flushes a second, and each journal moved 73 MB/s, which is a full frame of 1 MiB every 14 ms. So during a peak a frame may now fill its segment. The third run had a quicker disk, so it does not show that gain by itself.
- **The refusals of the third run** came while its flushes had a p99 of 13 ms and its loops ran up to 58 ms late, so they were for want of processor.
- **An append cost the three nodes 24 µs** in the third run, and about 23 in the second while that kept up. What merges no longer take was not seen in the total. Spills and the collector each took a little more.

**The roofline.** 500,000 appends a second now need 0.9 GB/s of a disk that three nodes share, and 1.25 once history has 100 runs. They needed 1.5, and such a disk has 1.2 to 2.0, though [only in bursts](half-a-million.md). Two writes of each event alone are 0.7. They also need 12 cores for the nodes, of which storage takes 2, and about 4 for the load. Ten minutes leave 220 GB on that disk, which had 78 free.

## What a restart pays

Three replicas took 273,000 appends a second for 40 s, and were killed and started together.

| | served after, s |
|---|--:|
| Before | 17.9 |
| With a peak's buffers | 24.3 |
| And with the replay below, which had about 500 MB more to spill | 26.6 |

One node at 486,000 a second took 35 s. The replay is one thread, and does about 100 MB of journal a second. It sealed and forgot all its states after every 130 MB or so, and loaded them again. It now keeps as many as its memory allows, and seals a busy stream by itself. On one journal of 370 MB, side by side on busy cores, that took 7.6 s in place of 9.5. What is left is a miss of the cache for each record and a load for each stream. Only replaying on several threads would cut that, and it was not built.
