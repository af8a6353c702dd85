# The end of the growth round

This lists every target of the round with its last figure, and then what is still open, worst first. [The performance page](../docs/performance.md) has the methods, the stolen time and the load's lag, and [the last check](last-check-of-the-growth-round.md) has what was tested. Times are in ms unless they say otherwise.
A figure with a star is of an earlier build of this round.

## Targets

| | target | measured | |
|---|---|---|---|
| **The main job** | | | |
| Append p99 in a wave, at a twentieth | 2 more than after it | 5.7, 5.7 and 5.7, against 4.4, 4.4 and 4.3. 0.3.0 had 9.7, 8.0 and 107. Deliveries pay for it, with a p99 of 21 against about 11. | met |
| All 37 limits of that wave | In three runs of three | In two. Once a hot stream had 5.98 against a limit of 5.95. | missed |
| That wave's length | 120 s, then 90 | 116 to 118 s | met; missed |
| Appends at factor 3 after its first fifth | 90% | 2 to 3% | missed |
| The same wave with disks of 125 MiB/s, on ten machines | Its limits hold | p99 61 against 36 before it, with 7% stolen | not shown |
| Bytes written at factor 1 | Half | 30 to 42% less\* | missed |
| One slow node in ten | 1.5 times the calm p99 | 1.14\*, and 1.18\* when it changes; one run each | met |
| Demotion on separate machines | Half the p99 | A third less\* | missed |
| `bench` | 4,000 appends a CPU-second, and a p99 of 5 | 2,633 and 2,651; 3.9 and 3.4. All its limits held in both runs, in waves of 115 s. | missed; met |
| Packets and flushes of a busy node | 16,000 and 350 a second | 25,700 and 1,420\*. Fewer cost latency. | missed |
| **Failover and overload** | | | |
| First append after a kill; a pause; a cut | 400; 500; 500 | 295 and 264; 389 and 360; 352 and 381. An earlier build missed two of nine. | met in both runs |
| Appends to unharmed streams after a quorum returns | 2 s | 2.7 s\* | missed |
| `bench storm --strict` | Passes | Passed once\* | met |
| A refusal under twice the ceiling | 250 | 1,028 to 1,417\* | missed |
| One rule of admission | One | Several remain. | not done |
| Another token's append p99 beside 48 readers | Twice | 1.4 to 2.3 times\* | missed once in twelve |
| **Waves** | | | |
| The registry's moves | 100,000 a second | 128,000 to 134,000\* | met |
| Heartbeat p99 with 5,000 nodes | 200 | 259\* | missed |
| A wave with stragglers | A quarter longer | 25.4% longer\* | missed |
| Repair of 790,000 replicas | 45 s | 400,000 in 33 to 36 s\*, and 180,000 in 44 s at full size\* | not run |
| Copying by bytes, paced; unpaced | 35; 100 MB/s | 34 to 37; 151\* | about met |
| A wave on 1,000 real nodes | It ends, and a lost machine is repaired | 99.7% after 480 s, and no recovery from the loss | **failed** |
| **Full size**, with 11 to 16% stolen | | | |
| The 5 million | 120 s, p99 20, no failure | 202 s, 594, and 13,335 failures\*. A twentieth took 126 s, at 61, with none. | missed |
| The other 33 million | 420 s | Never ended. A twentieth did 60% in 400 s. | missed |
| The slowest append; delivery | 1 s; 2 s | 0.995 s; 4.6 s at a twentieth. At full size 30 million deliveries took over 30 s\*. | missed |
| **Erasure and the feed** | | | |
| Erasing 1,000 events of a million | 1 s | 16 to 36\* | met |
| A group's lag in a wave; the servers' cost | 1 s; a quarter more | 0.51 s at half the scale; up to 6% more\* | met, but the wave's limits do not hold |
| A worker that catches up | 100,000 events a second | 530,000\* | met |
| **Disasters** | | | |
| A backup to a bucket; a restore | 0.8 of a directory's speed | 0.81 to 1.00; 0.71 to 0.85\* | the restore is missed |
| Rebuilding the registry for 2 million streams | 2 minutes | 1 million in 43 s, in memory\* | not run |
| A mirror's lag under 20,000 appends a second | 2 s | 0.91 s, in one valid run | met |
| **Throughput** | | | |
| Flushed appends on three nodes | 500,000 a second for ten minutes | 378,000 to 404,000 for a minute, with a fifth refused. [The one disk is the limit.](half-a-million.md) | missed |
| Against Kafka with a flush | Twice | 150,000 against 225,000 | missed |
| Appends a CPU-second; bytes for a byte | 45,000; 2.7 | 31,900; 3.1 | missed |
| Memory for an id | A quarter | 27%\* | about met |
| HTTP appends; gRPC appends; HTTP deliveries, for a CPU-second | 8,000; 8,000; 60,000 | 4,400 to 9,600; 7,100 to 10,500; 28,000 to 41,000\* | met only with several callers; missed |
| **The house** | | | |
| `bin/test --fast` on 32 cores; on two | 2; 5 minutes | 89 s; 505 s\* | met; missed |
| Known issues | At most 20 | 27 | missed |

## What is open, worst first

We know of no fault that loses an acknowledged event.

1. **Starved nodes do not recover by themselves.** [A thousand nodes](a-thousand-nodes.md) with a quarter of a core each stayed overloaded after a machine was lost, and some streams with two live members served nothing. Two causes have been mended since, and neither fix has run at that size.
2. **The registry may still hang after its leader dies.** It did so twice on overloaded machines, for 50 and 270 s. [One cause that fits](bugs/lost-answer-stops-the-registry.md) is fixed, and the second case came after that fix. Its logs were deleted unread.
3. **The final code has not run at full size.** The relief of [starved leaders](starved-leaders.md), which cost 25,588 appends there, is shown only in the simulator.
4. **Wrong answers.** Seed 1101177 calls a node proven while one of its empty streams waits after a vouch, and we have not settled whether the status or the check is wrong. A subscriber that saves a bare position can miss events after a recovery and then a restore, or be told "lost" in vain, and [no server can mend that](checked-positions.md#what-a-server-cannot-mend). The cluster's status does not count a half-restored stream as waiting. An event that was [held up](held-up-events.md) still expires late if its sender is never heard again.
5. **A standby can lack events**, if an age limit is lifted while it is cut off. It says so. A mirror's benchmark on ten crowded cores also failed 54,950 appends at the source, [for no known reason](mirror.md#measurements).
6. **Three guarantees are narrower than the customer's list allows.** A half-restored stream takes no append. A checked position is right only while an event is kept there. A bare one may be told "lost" after a recovery or a restore, and not only after a salvage.
7. **Cold nodes answer HTTP in 2 to 4 s on busy cores**, which breaks the promise check's limits on time. A node's warm-up covers neither HTTP nor gRPC.
8. **Tests on crowded cores.** Four timed out or missed a limit while the machine was several times overloaded, and `OperatorReportsTest`, `SmallHeapTest`, `BadInputTest` and `SavedCopiesTest` [once failed there](flaky-tests.md) with no proven cause.
9. **The last check was not whole.** The promise check and the models ran whole only before the last changes. No whole fault run was played. Of 20,000 seeds, 4,000 ran on the last code, and 38 of the customer's 267 reproductions ran at all.
10. **Few gains were timed by themselves.** Most figures compare bundles of changes, and each entry says so. One failover run had a p99 of 115 before any fault, for no known reason.
