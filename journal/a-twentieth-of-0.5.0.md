# A twentieth of Hearthline, against 0.4.0

**The question.** What did the changes to the pace, the handovers, the copies and the warm-up do together to the append p99 in a wave, on a quiet machine?

`e56575b63` and `23fa5ce3` ran in turn on 32 idle cores, three times each, with seed 90417, which nobody had tuned to. The new nodes joined at second 3, and the wave began at 36. [The performance page](../docs/performance.md#a-twentieth-of-hearthline) has the method.

| in the order run | wave, s | append p99 | the two hot streams' p99 | the same after the wave | limits missed | s that the processors waited for their host |
|---|--:|--:|---|---|--:|--:|
| 0.4.0 | 117.5 | 6.82 | 7.07; 7.58 | 4.99; 5.22 | 3 | 26 |
| 0.5.0 | 111.8 | 6.18 | 6.66; 6.34 | 4.19; 4.54 | 2 | 6 |
| 0.4.0 | 121.6 | 6.82 | 5.70; 12.74 | 4.02; 5.38 | 2 | 4 |
| 0.5.0 | 111.7 | 7.23 | 7.68; 7.87 | 4.61; 4.86 | 6 | 8 |
| 0.4.0 | 116.2 | 6.24 | 5.98; 6.66 | 4.16; 4.67 | 0 | 9 |
| 0.5.0 | 108.9 | 5.95 | 6.24; 6.21 | 4.05; 4.22 | 2 | 4 |

Times are in ms. Every check held, and nothing failed. No run was marked as disturbed, so the host stole under 5% and the load's lag p99 was under 5 ms. A mistake in our filter of the output dropped their exact values, and the other latencies.

**No gain in the p99 is shown.** Its median fell from 6.8 to 6.2 ms, but the new code had both the best run and the worst. It held all 37 limits in no run, against one. The wave is 6 s shorter, and the hot streams are replicated about a fifth of the wave later.

**What stands in the way.** The hot streams' p99 is 1.8 to 3.1 ms higher in the wave than after it, and the limit allows 2. Part of that is not the wave's doing. A hot stream's p99 is [5.0 to 6.5 ms before the wave](quick-waves.md#on-a-quiet-machine), while it is at factor 1, and about 4.2 afterwards. The new order leaves it at factor 1 for longer, so more of its appends in the wave are of the slower kind. That is inferred. The next thing to time is the new pace with the hot streams going first again, but without their burst.

Only the registry's moves, the handover, the reopening of tails and the copies' processor time were timed in turn with the code before them, and each of those as a group of changes. The pace's variants ran once each.

## The earlier runs of 0.4.0

These were made at its release, on another machine, in turn with 0.3.0.

| | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|
| Duration of the wave, s | 120 | 118, 116, 117 | 76, 84, 62 |
| Append p50 during the wave, ms | | 2.1, 2.1, 2.1 | 3.6, 3.2, 4.0 |
| Append p50 after the wave, ms | | 1.9, 1.8, 1.8 | 2.0, 2.1, 2.1 |
| Append p99 during the wave, ms | 2 more than after it | 5.7, 5.7, 5.7 | **9.7, 8.0, 107** |
| Append p99 after the wave, ms | | 4.4, 4.4, 4.3 | 4.5, 4.7, 4.6 |
| Append p99 of the slower hot stream during the wave, ms | 2 more than its own after it | 5.8, **6.0**, 5.8 | **11.3, 8.9, 130** |
| Append p99.9 during the wave, ms | 100 | 10, 11, 10 | 17, 14, **200** |
| Slowest append during the wave, ms | 2,000 | 41, 41, 45 | 52, 65, 350 |
| p99 of deliveries to subscribers during the wave, ms | 50 | 21, 21, 21 | 12, 9.5, **122** |
| The same after the wave, ms | | 6.1 | 4.6 to 4.9 |
| Misses among the workload's [37 checks of latency](../workloads/README.md#the-report) | 0 | 0, **1**, 0 | **6, 6, 23** |
| Appends that go to streams at factor 3, after a fifth of the wave, % | 90 | **3, 2, 2** | |
| The same after two fifths, % | | 74, 96, 96 | |
| Appends for each CPU-second of the servers, after the wave | | 1,960; 1,934; 1,992 | 2,072; 2,079; 2,063 |
| Load lag, ms | | 1.2, 1.3, 1.3 | 1.2, 1.1, 1.1 |

Stolen time was at most 0.1%. The target was to pass all 37 checks in all three runs, and it is narrowly missed. In the second run, one hot stream had a p99 of 5.98 ms against a limit of 5.95.

The lower append latency has a price. Compared with 0.3.0, a wave takes over half as long again, subscribers get their events about 10 ms later during it, and each append takes about 5% more CPU.
