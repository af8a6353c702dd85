# Keeping idle rows

**Problem.** A replica was evicted after a minute without use, however much memory was free. On separate machines a node held 18,000 replicas in 90 MB of a 3.3 GB heap, and loaded and evicted 70 a second.
At factor 3 such an append waits for two loads in a row, the leader's and then the followers'. Both followers have evicted the stream at the same time, so needing only one of them does not help.
With a million streams at saturation, loads rose from 0.02 to 0.09 an append within half a minute, as the preloaded streams came of age.

**Options.**

| option | why |
|---|---|
| Evict only when memory is short | An idle node would keep a sixth of its heap for good, and it should need 512 MiB in all. |
| Evict after ten minutes | The same for ten minutes, and a large node's coldest active streams are still lost. |
| Load straight into a row | It saves the objects, which by the profile are the smaller part of a load. It saves no wait for the disk. |
| **Keep 16 idle rows for each request of the last minute** | Chosen. A node under load is bounded only by memory, one with a trickle keeps a few hundred rows, and one at rest empties as before. |

**Measured**, on three one-core nodes with a million streams and Zipf 1.0, in one run each. The windows are successive.

| | before | after |
|---|---|---|
| Replicas loaded for an append | 0.018, 0.043, 0.092 | 0, 0, 0 |
| Replicas evicted for an append | 0.12, 0.18, 0.55 | 0, 0, 0 |
| µs for an append, over all nodes | 28.4, 31.5, 35.7 | 27.5, 31.9, 32.8 |

The counts are sure. The gain in time is within the noise of that machine.

**Wrong guess.** We took the 2% of appends that spent over 2 ms before their write for these loads. That share turned out the same at 30 and at 1,400 loads a second.
It matches the share of conditional appends that lose their race, whose whole wait is counted in that stage, since they are never written.
