# The process around the core

**Problem.** The core is single-threaded for each shard and does no I/O. Something must feed it from sockets with few copies, system calls and hops between
threads, and keep memory bounded whatever clients and peers do. The choices below were reasoned, not measured against their alternatives, except where figures are given.

**A task queue of our own inside Netty's loop.** The core ends a turn with a task that must run "after the input that is already waiting". Netty keeps running
newly added tasks, for up to a second, before it reads again, so a turn would end at once and a task that re-adds itself would starve the sockets. `Loop` runs only the
tasks that were waiting when the turn began, then flushes each socket once. It costs one extra poll a turn. There is no timer to fill batches: they grow only under load.

**Where a connection is read.** Leaving each on whichever loop accepted it is simpler, but then nearly every peer frame crosses a thread. A peer names the loop it calls
from, and its connection is moved to the loop of that number. Greetings happen on a thread of their own, so a node that is replaying its journal refuses at once instead of hanging.

**Back-pressure.** Counting bytes in and out of each shard's queue would need the core's help, and a barrier after each frame would wake every loop for every frame. Instead
a marker goes through all loops after each 512 KiB, and reading stops while 4 MiB are ahead of their markers. A peer link that is too far behind is broken, not thinned,
so that both ends are told.

**Faults without a proxy.** A proxy would be on the measured path or need a second topology, and firewall rules need root. A node started with `--fault-file` wraps its
`Host` and its disk instead. It is not quite a real partition: connections stay open, so the cut-off node still notices a peer's death. The slow disk does not charge for compaction.

**The collector.** ZGC, for its pauses. One run each of `bin/streamlift bench --nodes 3 --streams 50000 --seconds 6`, on a 32-core machine that other work kept at a load of
45 to 75, so these show little:

| | p99 before, during, after the wave | appends per CPU-second |
|---|---|---|
| ZGC | 22, 61, 8 ms | 2,150 |
| `STREAMLIFT_SERVER_JAVA_OPTS='-XX:+UseG1GC -XX:MaxGCPauseMillis=10'` | 28, 57, 25 ms | 2,148 |

They do say that the collector is not what 9 cores were spent on at 20,000 appends/s. A comparison of one loop a node with five was given up, as the machine was by then at
a load of 128. That has not been measured. [collectors.md](collectors.md) has the collectors on one core.

**Processes that must not outlive a run.** A shutdown hook misses kill -9, and a child that watches its parent misses it while paused. A small shell holds a pipe from the
JVM and kills the cluster when it closes; `LocalClusterTest` does both at once.
