# What overload still does (open)

**Found by** playing the known cases of overload on four cores, which the cluster shared with its load and at times with other work. About a quarter of their time was stolen. Each figure is from one run. Two cycles were found and fixed: [in a crowd](crowd-is-never-read-in-time.md) and [on slow disks](slow-disks-stop-every-stream.md).

| case | how it showed | what is known of its cause |
|---|---|---|
| Nodes stay backlogged | `faults run --extended --seed 80115 --rate 2000` failed RECOVERY after its first episode. No other promise broke. | The cores were full. The nodes answered about 2,200 appends a second, in 0.35 s each. Only 14 requests a second timed out, and 0.2 elections failed. So the load itself lasted, and "backlogged" was true. |
| The same in seed 90211, on six busy cores | Its log shows two nodes backlogged, one catching up and 19 streams degraded, 190 s after a disk was emptied. | The run had grown to 69,000 streams, and earlier recoveries had already taken minutes. That fits the row above, but the log has no counters, and the seed was not run again. |
| A mass failover is slow | `bench stampede --slowdown 12` took 39 s. | It won 20,540 elections, and 1,230 failed. Little work is thrown away, so only cheaper elections would shorten it. |
| All tails reconnect in a wave | In `bench storm` at a fifth of its size, 35,000 operations on unharmed streams failed. | The failures ended about 20 s after the tails came back, and every wave ended. No such operation failed in the pause, the cut and the kill that followed. |
| A cold cluster is slow | In that run's first phase, an append took 22 s. | Not looked into. Within 30 s of a node's return, a client lets calls wait for their deadlines. |
| Twice the load that a cluster can carry | `bench overload` was normal 2 s after the excess ended. | Nothing outlasted its cause. |

**Fix.** A node that keeps up [now becomes ready](slow-cluster-is-never-ready.md), which covers the first two rows. The mass failover is open, and `mass-failover-on-starved-nodes` is expected to fail. With callers that had at most 600 requests open, and asked one node at a time, it took 27 s against 49 s with the eager ones, and no election failed in either. So no refusal or bound could bring it to the test's 10 s: the elections themselves take that long on a twelfth of a core.

[Waves under racing conditional writers](another-nodes-loss-excuses-any-queue.md) were played later.

**Not played.** Hearthline's wave at full size, which needs many machines, and late HTTP answers and a registry member's slow return on full cores.
