# Why the event loops stalled

**Problem.** A node's loop stood still for 20 to 250 ms now and then, also outside a wave. That set the p99.9, and held the pacer near its floor. [Touching the heap at the start](collectors.md) had removed only a part of it. Times are in ms.

## How we looked

Flags had been tried for two rounds, so this time each stall was given its cause. A watchdog noted every gap of over 6 ms between two turns, with the thread's state, its wait for a core and its stack.
`perf` sampled the loops' native stacks and their waits for locks on the same clock, and the JVM logged its safepoints. A stall is named after whatever took most of it. The code is in [variants/loop-probes.patch](variants/loop-probes.patch).

A Java stack alone misleads. It shows an allocation or a method's first line, since that is where the JVM can stop a thread.

The load is that of `bench` with 120,000 streams, on a quiet 32-core machine. A deadline of 18 s made every wave move about 7,000 streams a second, so the pacer could hide nothing.
Each row is one run. The probes cost some processor time.

| first series | wave: p99, p99.9, slowest | p99.9 before; after | stalled in the wave, by cause | appends a CPU-second |
|---|---|---|---|---|
| As it was | 55, 120, 177 | 19; 167 | interrupts 1,903; page faults 1,344; Java 1,143 | 2,548 |
| The same | 57, 137, 287 | 30; 19 | interrupts 1,681; Java 1,084 | 2,616 |
| Pages in reserve | 61, 317, 494 | 34; 75 | interrupts 2,302; Java 1,025; commits 162 | 2,685 |
| That, and huge pages | 49, 225, 301 | 7; 8 | interrupts 1,728; Java 526; commits 86 | 2,692 |
| That, and the compiler not nice | 30, 97, 174 | 7; 12 | interrupts 1,312; Java 538; commits 56 | 2,729 |
| Huge pages, and 1.5 GiB touched at the start | 22, 74, 178 | 8; 17 | interrupts 1,124; Java 603 | 2,696 |

| second series; each row adds one change | wave: p99, p99.9, slowest | stolen in the wave, cores | stalled in the wave, by cause | appends a CPU-second |
|---|---|---|---|---|
| A larger reserve, and huge pages | 130, 301, 352 | 2.3 | Java 2,408; the disk's interrupts 1,523 | 2,631 |
| Off the core that takes the interrupts | 25, 50, 141 | 0.6 | Java 1,093 | 2,725 |
| [Shared sockets](filling-a-batch.md#fewer-packets) | 10, 17, 30 | 0.5 | Java 141 | 2,837 |
| [Busy loops and deliveries spaced](filling-a-batch.md#fewer-packets) | 8.4, 17, 47 | under 0.1 | Java 199 | 3,225 |

The first two runs of the second series lost much time to the host, so their percentiles overstate what the next change gained. The causes are the firmer evidence: each vanished with its own remedy.

## The larger cause: one core takes all the disk's interrupts

The virtual disk has one queue, and eight nodes flush it about 1,500 times a second each. All those interrupts go to the last core. The kernel does not account for their time, so its scheduler takes that core for idle.
We infer the rest from the bursts in which the stalls came: a loop that wakes there runs at under half speed, falls behind and stops sleeping, and a thread is given a new core mostly when it wakes.

**Chosen:** threads that serve keep off a core with over 4,000 interrupts a second from devices (`InterruptLoad`). Pinning each loop would need to know what else runs on the machine, and steering interrupts needs a privilege.
At most one core in eight is given up, so it does nothing on a small machine. On separate four-core machines an old node's loop was over 40 ms late about once in a wave, so this cause belongs to a large machine with one busy disk.

## The other cause: fresh memory

ZGC has whichever thread allocates commit the memory, with `fallocate` on a file in memory, and its medium pages are 32 MiB. In a small C program:

| for 32 MiB | |
|---|---|
| Touching memory that the host has yet to supply | 52 |
| `fallocate`; and then touching each page | 17; 14 |
| `fallocate`, if another thread has read those pages of the file | 2 |
| Touching each page, once they are huge | 0.15 |

The JVM also began by committing a 64th of the machine's memory, which took 0.8 to 2.6 s under load, and gave it back from the twentieth second on.

| option | |
|---|---|
| Touch the heap at the start, and keep it | It was the best in the first series. But an idle node must fit in 512 MiB. |
| Allocate ballast when load arrives | Not built. Ballast first uses up the free memory that the loops need, and takes a full collection to free. |
| G1 in huge pages, with 32 MiB of young space | Its median pause was 5 to 7 ms, and the longest 33, in a run with much stolen time. That is the whole budget for the p99. |
| Generational Shenandoah in huge pages, touched | The loops stalled for 9 s of a wave inside the JVM, and up to 165 ms at once. That run lost time to the host too. |
| Prepare huge pages ahead of the collector | Not built. The kernel marks them dirty, so they could be freed only by punching a hole, in a race with the collector that could destroy objects. |
| **Read the file's next pages ahead of the collector** (`HeapPager`) | They stay clean, so `MADV_PAGEOUT` frees them and can lose nothing. Memory that stays in use is then moved into huge pages. |

**The price.** The reserve is 48 to 192 MiB. The pager relies on the file's name and on ZGC taking its lowest free part first; if either changes, it only stops helping. On a machine with several NUMA nodes it prepares only the first one's part.
Huge pages showed no saving beyond the noise at this load, were not timed at saturation, and make growth about twice as dear. A loop that touches a page while it is moved waited up to 13 ms in the run with the most stolen time.
The runs above moved pages after a second. That is now 20 s, so that the warm-up's memory is left alone.

## Wrong guesses

- **The collector's barriers and pauses.** They were under 1% of the stalled time.
- **A lock held by a background thread**, or a wait for a core. Each was 1% or less while cores were idle. With five nodes on four cores it is different: the loops waited up to 70 ms for the lock of the compiler's queue, whose holder is nice. That remains.
- **Cold code**, as the cause of the long stalls. It is what is left: turns of 10 to 19 ms in a wave's first seconds, when a new node takes its first client or the hot stream.

## Huge pages were taken out again

**Problem.** The first run of `bench` on a fresh machine was the worst of each series. In one, the p99 went from 4 to 14 for the last 8 s *before* the wave. The pacer then ran at over twice its usual pace, at a p99 of 15.
The pagers used 0.84 cores in that wave, and under 0.1 in the next run's. The loops' longest tasks were blocked, and not running.

The move into huge pages was then switched on and off every 210 ms, within a first run ([the patch](variants/spacing-and-long-turns.patch)). The host stole 4% before the wave and 16% in it, so only the difference means anything, and it is one run.

| | before the wave: p50, p90, p99 | in it |
|---|---|---|
| Not moving | 2.4, 5.3, 10.1 | 5.9, 36, 153 |
| Moving | 2.9, 8.6, 18.9 | 8.9, 41, 154 |

A page took 25 ms to move, 9 of them on the processor, and whoever touches it meanwhile waits. A wave grows the heap, so that falls into the wave.
At 150,000 appends a second, three nodes' loops used 5.8 to 6.1 cores with huge pages and 6.2 to 6.5 without, in one run each, the second with 7% stolen. The pagers used 0.5 more.

**Chosen:** the pager only keeps its reserve. A node that is busy for hours may lose a few percent of its throughput by that.

## What is left of a wave's p99

In a calm run with a p99 of 5.8 in the wave and 3.3 after it, nothing stolen and a lag p99 of 1.3, over all eight nodes:

| | in the wave | after it |
|---|---|---|
| turns of over 1 ms, a second | 168 | 44 |
| their time; that on the processor, ms a second | 250; 199 | 68; 42 |
| the most that long tasks of one kind added to it | 22 | 15 |
| the journal threads' tasks of over 1 ms, a second | 8 | |
| the loops' cores; their wait for one | 5.4; 0.27 | 4.6; 0.26 |

So no single task holds a loop up. The long turns are bursts of short tasks, on loops that are two thirds busy.
