# After a restart of everything, the cluster said that it was healthy before it was fast

**What.** Every process was killed and started again, under load, on one machine of 8 cores. The nodes served after 15 s, and were all proven after 27 s. But requests to settled streams still took
seconds, and in the next episode some took over the 5 s allowed, up to 7.9 s. After another such restart, every process answered `/healthz`, and then one did not within a second.

**How found.** The 30-minute fault runs of seeds 22 and 43, at 4e15bab. The slowness shows at every restart of `faults run --seed 43 --minutes 1.5 --episodes kill_everything,one_way_links`,
though those short runs stayed inside the limit.

## Where the time went

One restart, from each thread's processor time and the nodes' counters, sampled every second or two.

| seconds | what happened |
|---|---|
| 0 to 5 | Nine JVMs start, on full cores. |
| 5 to 14 | The nodes replay their journals, and wait. The registry loads Ratis and RocksDB, compares logs, starts Ratis again, elects, and only then replays its log. |
| 15 to 20 | The nodes serve, and hardly a request to a settled stream succeeds. At one node, 600 elections fail for taking over 1.2 s, 4,600 requests time out, and 16,000 are redirected. |
| 20 to 27 | The backlog drains. The comparisons end along the way, since they go through the same loops. |

There were four causes.

1. **The compilers had the machine.** In those 32 s the servers' compiler threads took 97 core-seconds, and the loops 24. A loop got a tenth of a core, which looks like idleness, and was its
   fair share: the kernel treats each of up to 18 optimizing threads as a loop's equal. `Compilers` now lowers their priority.
2. **Clients set the nodes against each other.** A call that had found no node at all was left *insisting*, and the first node to greet was given every such call. So members stood for
   election against the leader that they knew. Such a call now starts afresh, and waits up to a second for its own leader (`RestartTest`).
3. **The registry could have 5 s of work to replay**, as timed in a warm JVM, and no node starts before that is done. A member that is not busy now takes a snapshot every 10 s (`SnapshotPolicy`).
   Its share of the gain was not measured apart.
4. **`/healthz` waited in line.** One thread answered it, and also ran the HTTP API's first, interpreted, requests. That work has moved to workers (`HttpApiTest`).

Besides, each server built the parser of every command, and a JSON mapper that it did not need.

## What each step gave

Two virtual machines of 8 cores, whose speed varied by a third. Times are seconds since the start. "Fast" is a p99 under 2 s for settled streams, two seconds running. The next episode begins 1 to 3 s after the cluster shows itself healthy.

| | restarts | all serve | fast | next episode | slowest `/healthz` |
|---|---|---|---|---|---|
| Before | 4 | 14 to 15 | 23 to 29 | 25 to 28 | not measured |
| The optimizing compiler at niceness 10, and nothing else | 2 | 10 | 16 to 17 | 22 | not measured |
| The same at 19, on the other machine | 2 | 13 to 14 | 18 to 19 | 23 | not measured |
| Niceness 10, and all but the fourth fix | 10 | 6 to 10 | 8 to 15 | 14 to 21 | 1.6 s, and one run failed RECOVERY |
| **All** | 8 | 7 to 9 | 9 to 14 | 14 to 21 | 0.47 s |

A ninth restart of the last row is left out, since a second cluster was started on its machine by mistake. It was fast after 25 s, and a probe took 1.1 s. Failed elections at one node fell from 600 to 390
with the niceness, and to 33 with the client's change; those are single restarts. The [30-minute runs](../runs/fault-runs.md#after-the-restart-was-made-faster) of both seeds then passed. With more data to recover, they were slower than these: fast after 9 to 21 s.

## Wrong guesses, and roads not taken

- *The client's window holds the backlog.* By arithmetic it cannot: its floor is 640 requests a second for each node, and a client of this load sends 170. The nodes refused next to nothing, and timed out thousands.
- *The pacer's floor holds up the proofs.* A node doubted only 40 replicas.
- *Loading and linking classes.* That is half of a JVM's start, but a profile gave it only a tenth of the loops' time. A class archive took a node's start from 2.0 to 1.5 s in one try on a busy machine.
  It would have to be made for each build and JDK, and was dropped.
- *Lowering the compiler's priority had been tried, and had failed.* That was [on one core](../collectors.md), where a busy loop leaves nothing over. A lone core is therefore left alone.

## The health check, a second time

Seeds 63 and 65 with `--extended` failed RECOVERY in the same way at 484dc1f, both 27 s after `kill_everything` had been healed. A script outside the run then asked each node's `/healthz` three times a second, during
`faults run --seed 65 --extended --rate 2000 --minutes 2.5 --episodes kill_everything` on machines of 8 cores.

| | restarts | answers slower than 1 s | slowest | short runs that failed RECOVERY |
|---|---|---|---|---|
| gRPC served on the thread that answers `/healthz` | 5 | 54 | 5.3 s | 1 of 2 |
| gRPC on threads of its own (908d971) | 6 | 8 | 1.8 s | 0 of 2 |
| **Only health checks stay on the accepting thread** | 7 | 6 | 2.0 s | 0 of 3 |

The fourth fix above had moved HTTP's work off that thread, and gRPC, which came later, ran on it. I took the remaining slow answers for HTTP's own reading and writing, and that was wrong: the last row is no better than the one before it.
It was kept because it also holds under a flood of HTTP requests, which these runs do not have. A secured run (seed 438) then failed in the same way, so TLS handshakes were moved off that thread too.

What remains comes 9 to 17 s after a node serves. The kernel showed the thread asleep in `shmem_fallocate`, with the loops and most other threads beside it. ZGC was growing the heap from 512 to about 750 MiB, a page at a time under one
lock, and fresh memory cost up to 3 ms a megabyte on these machines. So [fresh pages](../collectors.md#fresh-pages-on-many-cores) stop a whole node for up to 2 s when its first load is heavy. That is not fixed.

## What is left

- "Healthy" said nothing of a backlog, and seed 22 later failed again. [It does now](../statuses.md#backlog).
- Requests made in the first 3 s of serving can still take 5 s.
- The registry spends 0.9 s waiting for Ratis to close, between reading its log and taking part.
- What the lower priority costs on a machine that is full for good was not measured.
- Recovery from a power loss on machines of 2 cores grew from 12-23 s to 23-41 s between two checks, and that is still not explained. With three pairs of a node and a member, each pair on two
  cores, killed under load, the nodes had compared after 12 to 17 s before these fixes and 8 to 11 s after, in four restarts each, on different machines. So it did not show there.

**What it taught.** A thread that uses little of the processor may be starved, not idle. And a retry's state should not outlive the trouble that caused it.
