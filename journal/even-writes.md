# Even background writes

**Problem.** A journal flush waits behind whatever the disk was given first. From 40 runs on, a merge that lagged flushed 4 MiB at once, which is 32 ms of a disk that takes
125 MiB/s. Copies forced a spill every 400 ms, so every long wave got there. Spills, two merges and the making of segments also wrote independently, so their pieces queued up together.
[An earlier attempt](flushes-beside-a-wave.md) had tried smaller pieces alone, on one fast shared disk, and found nothing.

**The instrument.** `WaveBenchmark` gives the real engine a wave target's load for 60 s, on a modelled disk that serves flushes in order at 125 MiB/s. It computes how long each
journal flush found the disk busy, so the machine's own load does not show in that figure. It says nothing about a real disk's own delays.

| MB/s copied | | journal's wait: p99; p99.9; max, ms | MB/s over 100 ms: median; p99 | MB merged meanwhile | a copy's wait to be durable: p50; p99, s |
|---|---|---|---|---|---|
| 10 | before | 1.9; 31; 34 | 36; 92 | 406 | 0.6; 0.9 |
| | turns | 0.97; 1.4; 2.1 | 36; 61 | 395 | 0.6; 1.3 |
| | and adoption, and longer gathering | 0.96; 0.99; 1.9 | 28; 56 | 110 | 1.4; 2.6 |
| 30 | before | 10.6; 34; 64 | 56; 155 | 1,589 | 0.8; 3.3 |
| | turns | 0.97; 1.0; 1.9 | 50; 63 | 113 | 1.3; 2.8 |
| | and adoption, and longer gathering | 0.97; 1.1; 1.9 | 50; 76 | 88 | 2.0; 3.1 |

Each row is one run. Merges that do not happen during the wave happen after it, at 16 MiB/s.

## The choice

All background writers book their pieces on one schedule (`EvenWrites`). The rate is 48 MiB/s divided by one minus the writer's urgency, so it rises smoothly.

- A spill's urgency is how full the next buffer is, a merge's is how far it lags behind arrivals, and a new segment's is how much of the last the journal has used.
- At an urgency of one half, `isBehind` tells the pacer to grant less. At 1 the writer takes no turns and flushes every 2 MiB, as a node that clients saturate must.

Reasoned and rejected:

- **A lock around each flush**, as in the prototype. A writer that waits for room on a full disk would hold it against the merge that makes the room. It also sets no rate.
- **Resting in proportion to how long the last flush took.** A cloud disk is quick until its allowance is spent, and then stalls. The signal comes too late.
- **Turns as tasks on the scheduler.** A table's index is written in one step, and can be 8 MiB. Waiting at the piece covers that too, and leaves the simulator's timing alone.

## What it costs

Each piece costs a wake-up and a flush. A C program wrote 32 MiB in pieces, 1.5 ms apart, twice, on a busy virtual machine with ext4:

| piece | ns of processor a byte |
|---|---|
| 128 KiB, flushed (chosen: 1 ms of the disk) | 1.7, 1.8 |
| 256 KiB, flushed (before) | 0.9, 1.2 |
| 1 MiB, flushed | 0.5, 0.6 |
| 128 KiB, after `fallocate` | 1.9, 1.9 |
| 128 KiB, `sync_file_range`, one flush at the end | 1.0, 1.2 |
| 128 KiB, direct, one flush at the end | 0.8, 0.9 |

The last two would win back most of the cost. One needs a foreign call, and the other takes fresh tables out of the page cache. The first was [built later](journal-at-saturation.md).

`StoreBenchmark` sealed 200,000 small streams a second for 20 s, with random events, on four shared cores, old and new alternately. Both kept up. A seal took 5.9 and 6.2 µs of processor before, and 7.6 and 6.9 with even writes and
[the new tables](compressed-blocks.md) together. The store took 1,318 MB instead of 1,696.

## The journal's own flush, left as it is

The same program overwrote and flushed a prepared file 1,000 times, twice:

| write | µs of processor | µs in all |
|---|---|---|
| 8 KiB, as today | 58, 57 | 194, 216 |
| 4 KiB | 48, 54 | 161, 182 |
| 8 KiB, direct | 33, 32 | 148, 135 |

- The second 4 KiB is the end marker. Writing it only when the journal falls idle would save 30 µs and half the bytes. But after a crash under load `stream recover` could then no longer tell a whole
  journal from one whose last frames are erased, which is the case that the marker is for.
- Direct writes would save 60 µs of an append's several milliseconds, and up to 6% of a core at 2,500 flushes a second. A restart after a kill would then read its 100 MB or more from the disk, which is a second at
  125 MiB/s. This is the best lead that is left.

## Does the journal wait for a paced segment?

It did not in four runs of `WaveBenchmark`, with 15 MB/s copied and 4 or 16 MB/s journalled, on the modelled disk and on a real one that other work was loading: 167 segments, and no wait. `journal_segment_waits_total` counts such waits.

## What went wrong

- At first a merge stopped resting at an urgency of one half. A test whose merge then ended before its room was taken showed that this made a burst of every backlog.
- `AlmostFullTest` failed by 1.4 KB once the timing had changed. A merge had always been able to end a table inside the room that it must leave, since its check did not count the index that was yet to be
  written. My first fix left out the head and the manifest, passed by luck, and failed again half an hour later.

A routine spill could [rest 4 ms between pieces](variants/resting-spills.patch) again. With eight stores on one busy disk, the journal had spikes of 22 and 62 ms at p99 in one of two runs without rests, and none in two runs with them. That was too little to go on, and the stalls seen in `bench` lie in the loop, so it was not taken.
