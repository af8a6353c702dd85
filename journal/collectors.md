# The collector, on one core and at rest

**Problem.** A node may have one core, where a concurrent collector's work comes out of the loop's time, and one that stops the world might be no worse. And an idle node should
need 512 MiB and 2% of a core. `bin/streamlift bench idle --small --replicas 200000` showed 902 MiB and 3.0%, with 54 MiB of the heap in use.

All figures but those of the small machines were taken on a busy machine, at a load of 70 to 160 on 20 cores. Runs one after another could not be compared there, so each node of
**one** cluster got different flags. They are single runs.

## Five collectors on one core

`bin/streamlift bench one-core --depth 0.05` at commit `f559cd8`: each node pinned to a core, with a heap of 1.6 GiB, 1,790 appends/s and 43,000 tails. Shares of the core and memory are
for the 40 s before the wave. Pauses are in ms, as median and longest.

| | all | the collector's threads | resident MiB | pauses before | in the wave's first two minutes |
|---|---|---|---|---|---|
| **ZGC**, young collections every 2 s | 43.1% | 3.3% | 1,151 | 0.0, 0.1 | 0.0, 0.1 |
| Shenandoah, generational | 47.7% | 4.8% | 2,124 | 0.2, 0.7 | 0.2, 6.8 |
| G1, `MaxGCPauseMillis=10` | 38.1% | 1.8% | 1,013 | 13.8, 18.9 | 20.8, 153 |
| Serial, `-Xmn32m` | 36.0% | 1.3% | 1,008 | 11.1, 29.5 | 14.5, 128 |
| Parallel, `-Xmn32m` | 38.0% | 1.3% | 980 | 11.0, 23.0 | 14.5, 103 |

**ZGC stays.** The three that stop the world save 5 to 7 points of the core, less from their own threads than from cheaper code in the loop. But they stand still for 0.8 to 1.5% of the time before the wave
has even begun, so their pause is the p99. Later in that run, with the machine swamped, Serial and Parallel each stopped for 2.6 s, which peers take for death. Shenandoah costs more of both than ZGC.

Virtual machines with one core, under the same load at an earlier commit, agreed: G1's median pause was 36 to 43 ms, and Serial's 16 to 48. There, young collections every 10 s instead of 2 cut ZGC from
3-4% of the core to 1%, for 0.2 GB more memory, so the timer is now 10 s.

**The compiler** takes more than any collector while a wave is young: 30 to 40% of the node's time for half a minute. Two remedies failed on those machines. Without C2 the loop costs half as much again. With
its threads at low priority, the loop stays 40% dearer for minutes.

## At rest

1. **ZGC keeps free memory for five minutes.** With `ZUncommitDelay=20` and the slower timer, a node with 200,000 replicas fell to 334 MiB and 1.6%. (Storage had been replaced meanwhile, and may have its part in that.)
2. I took that for the answer, but 800,000 replicas gave 968 MiB, 150 s after loading. The collector's log showed 526 MiB in use and only young collections: the evicted replicas were dead in the old generation, and nothing
   gave it cause to look. On the next node a full collection went from 460 MiB to 118.
3. `ZCollectionIntervalMajor=60` cured it: 335 MiB. But that collection took over half a second of the core, and a busy node would pay it every minute for nothing.
4. So `IdleGc` asks for one whenever the number of cached replicas has fallen to a quarter of its peak. With 800,000 replicas, the worst node then had at most 502 MiB and took 1.8% of a core in the fourth minute of its rest. **With 1,600,000, loaded in one go, it had 545 MiB and took 7.2%, which misses both.** That run was not profiled, so it is not known whether work from the loading was still going on.

`TrimNativeHeapInterval` gave back about 100 MiB more. It is left off, since the target does not need it and its effect on a busy loop was not measured. Of the idle processor time, about 0.5% of a core is ZGC's
director, which wakes a hundred times a second, and 1% the node's own ticks and heartbeats.

## Fresh pages on many cores

A node of any size had the stalls that [one core](one-core.md#fresh-pages) did. On the 32-core machine a fresh page of the heap costs its first user a millisecond for each megabyte, and on 8-core ones 120 to 400 ms now and then.
These are three nodes on 8 cores at a fixed pace, one run each; the machine was nearly full, so only the longest turn means much.

| | longest turn in mid-wave, ms |
|---|---|
| ZGC, a collection every 10 s | 301, 302, 428 |
| 1.5 of 2.1 GiB touched at the start | 347: the collector still fills all that it may |
| All touched at the start | 33, 51, 60 |
| Generational Shenandoah in huge pages; the same, all touched | 89; 113 |

Touching everything would break the target for an idle node. So `HeapSizer` now serves every node: its soft limit is what is live plus 768 MiB a loop, at most two thirds of the heap, and ordinary load fills that before a wave
comes. With it, on 32 cores, the longest turn in mid-wave was 6 to 49 ms in 17 runs. A node that has just been added has had no load, and still grows its heap during its first wave.

## The single nodes that set the p99.9

**Problem.** In `bench` single nodes stood still for 20 to 50 ms, in the wave and after it, and those few stalls were the p99.9. A watchdog gave each loop a task every few milliseconds, and took its stack and its state in the kernel when the task was late.

**Cause.** The long stalls stood at allocations or in `shmem_fallocate`, and came and went with the process's page faults. ZGC's heap is a file in memory, which gets no huge pages here, and these machines take a millisecond for each fresh megabyte. A node
that has just been added grows from nothing to its soft limit during its first wave. The others grow by what becomes live, and take again what they gave back after 20 s. We suppose that the longest stalls are ZGC's medium pages of 32 MiB, but did not confirm it.

These are single runs of `bench` with about 100,000 streams on a quiet 32-core machine. The faults are those of all nodes in the wave, and a stall is a wait of over 8 ms for a loop, or 3 ms in the second table.

| two loops a node | wave: p99, p99.9, slowest, ms | after: p99.9, slowest | faults a second | stalled, ms |
|---|---|---|---|---|
| ZGC, with no spacing of turns or flushes | 14, 61, 154 | 9, 49 | 17,000 | 715 |
| ZGC, 2 GiB touched at the start and kept | 16, 41, 72 | 17, 29 | 3,100 | 316 |
| G1, huge pages, 4 ms goal, all touched | 13, 29, 54 | 9, 15 | 300 | 139 |
| Generational Shenandoah, huge pages, all touched | 14, 28, 56 | 8, 20 | 600 | 105 |

| one loop a node, with rows; 2 to 3% stolen | wave: p99, p99.9, slowest, ms | after: p99.9, slowest | faults a second | stalled, ms | appends a CPU-second |
|---|---|---|---|---|---|
| ZGC | 17, 48, 102 | 8, 13 | 16,000 | 2,176 | 2,867 |
| ZGC, 1.5 GiB touched and kept, no proactive cycles | 12, 32, 62 | 7, 12 | 1,700 | 701 | 2,905 |
| G1, huge pages, 3 ms goal, nothing touched | 10, 23, 60 | 12, 29 | 300 | 650 | 3,173 |

Shenandoah without touching was the worst of all, at 28, 113 and 182 ms, in a run with 4% stolen: it made allocating threads sleep while its heap grew.

A p99.9 of 63 to 75 ms after the wave had been seen in two runs of three, and was not seen again in any run with ZGC here. One stall of 60 ms on the hot stream's node is enough for it, and the one long stall that was caught after a wave was a wait in the kernel at an allocation.
So fresh pages are the likely cause, but that is not proven.

**G1 is the open question.** It was best here, since its huge pages are cheap to fault in and a row leaves it little to copy. It has not been run with rows on one core or at saturation, where it lost before, so ZGC stays.

[The next search](loop-stalls.md) confirmed fresh pages as one of two causes, replaced the slow timer, and ran G1 again.
