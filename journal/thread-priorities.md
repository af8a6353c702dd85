# Which thread goes first

**Problem.** In `bench` on a quiet 32-core machine, with twenty cores idle, the loops stood in the kernel's run queues for a sixth of the time that they ran (`/proc/*/schedstat`). A thread that wakes is often put on a core that is in use,
and then waits out that thread's slice of 2.8 ms. In a wave the compiler, the collector and merges are such threads.

**Options.** They took turns, a second each, within one run with one loop a node. The wave lasted 40 s.

| | in the wave: p50, p90, p99 in ms | after it | loops waiting for a core in the wave, cores |
|---|---|---|---|
| Only the optimizing compiler is nice, as before | 3.5, 5.5, 23 | 2.6, 3.7, 5.5 | 0.7 |
| Loops, journal and witness ask for slices of 0.3 ms | 3.6, 5.2, 8.3 | 2.6, 3.6, 5.5 | 0.5 |
| That, and background threads are `SCHED_BATCH` at nice 19 | 3.4, 5.1, 8.6 | 2.5, 3.4, 5.1 | 0.3 |
| That, and short slices for the load generator | 3.2, 4.7, 7.6 | 2.3, 3.2, 4.3 | 0.3 |

The 23 may be one stall that fell into that option's seconds. The p90 and the last column are the steadier evidence.

**Chosen:** short slices and `SCHED_BATCH`, but not nice 19. On a full machine that would starve the collector and merges, and appends wait for both in the end. That exact mix was not timed by itself.
Real-time priority needs a privilege, and pinning needs to know what else the machine runs.

Threads are found by name in `/proc`, since the JVM's own cannot be reached otherwise. This replaced a call of `renice`.
