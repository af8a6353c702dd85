# The journal's flushes beside a wave

**Outcome: nothing was changed.** No way of writing tables that we tried on a real wave beat pieces of 256 KiB, each flushed.

## The problem

With 10 nodes on one virtual disk, a journal flush normally takes 0.2-0.6 ms. In a wave it took 3-4 ms for 4% of all time at
8 MiB/s a node, and for 10% at 40 MiB/s. Our guess was that each flush of fresh blocks by the sealed store costs a commit of the
file system, which every journal waits for. Fewer flushes, or recycled files, would then be the cure.

All figures are from a 32-core virtual machine that ran nothing else, on ext4 without a journal, mounted with `discard`.
**Slow** is the share of time that a journal spends in flushes of more than 2 ms.

## A small model

A C program had ten threads overwrite 8 KiB and flush, every 0.5 ms, beside ten that wrote files of 16 MiB. Each case ran twice,
for 3 s. The p99 is of the journals' flushes, weighted by time. With no other writer it is 0.9-1.0 ms.

| The other writers | Slow, 80 MB/s in all | p99, ms | Slow, 300 MB/s | p99, ms |
|---|---|---|---|---|
| **Fresh files, flushed every 256 KiB** | 0.2-0.3% | 1.4-1.6 | 0.6-0.8% | 1.8-1.9 |
| every 64 KiB | 0.0-0.2% | 1.0-1.1 | | |
| every 1 MiB | 3.1-3.8% | 3.8-3.9 | 9.3-9.7% | 4.3-5.3 |
| every 4 MiB | 1.0-2.2% | 1.9-11.5 | 9.2-10.1% | 13-20 |
| only at the file's end (a) | 0.7-1.0% | 1.1-3.4 | | |
| only at the end, with `sync_file_range` every 256 KiB (a) | 0.0% | 1.2-1.3 | | |
| 256 KiB, after `fallocate` | 0.2% | 1.4-1.5 | | |
| 256 KiB, zeroed ahead 4 MiB at a time | 4.3-5.6% | 14-15 | | |
| 256 KiB, recycled files | 0.0% | 0.9-1.0 | 0.1% | 1.2-1.3 |
| 256 KiB, direct I/O (b) | 0.0% | 0.9 | 0.0% | 1.0-1.3 |
| 256 KiB, and each file deleted whole when finished | | | 5.0-6.7% | 19-24 |

(a) These writers started late, and averaged 52-60 MB/s. (b) In the faster case flushed only at the end, and 270 MB/s.
Direct I/O for the journals themselves changed nothing.

**The guess was wrong.** More flushes are better, not worse, and freshness costs under a millisecond. What holds a journal up
is a large burst ahead of it, or a discard. Our own pattern, in the model, does not produce the slowness that we set out to explain.

## The real wave

We ran the customer's workload at a twentieth of its size, unpaced and capped at 40 MiB/s a node, and watched 20 s of the wave.
The disk took about 340 MB/s. The candidate wrote tables and new segments 64 KiB at a time and freed 1 MiB at a time, with
rests a quarter as long, and none in an awaited spill. Three runs of each, alternately:

| | 256 KiB | 64 KiB |
|---|---|---|
| Slow | 10.6%, 8.1%, 6.9% | 7.0%, 8.4%, 5.6% |
| In flushes of more than 5 ms | 3.0%, 1.4%, 1.0% | 1.2%, 1.3%, 0.8% |
| Append p99 in mid-wave: median and range of nine 5 s windows | 21 ms (12-44) | 19 ms (11-33) |
| Streams a second | 9,800-10,100 | 9,700-10,000 |

The difference is smaller than that between runs, so the change was dropped. We also sampled the disk's counters, and sorted the
slow flushes of the 256 KiB runs by what the disk finished during each. That shows company, not cause.

| During the slow flush | Share of time |
|---|---|
| More than 1 MiB was written | 4.0-6.8% |
| Something was discarded. The files deleted were mostly tables of states, and discards came to 23-30 MB/s | 1.2-1.8% |
| Other flushes went on finishing, so the thread may have been waiting for a processor | 1.3-1.4% |
| None of these | 0.4-0.7% |

An earlier series was spoiled by the host, which kept the machine's processors waiting for 100-280 s in runs of about 75 s, against
2-9 s above. Slow was then 20-31%, with deleting switched off or not. One run in it seemed to show a large gain for 64 KiB; it was also
the only calm one. Figures like these mean little without the stolen time beside them.

## What is left

- Reasoned, not measured: a flush of 3-4 ms does not by itself make a p99 of 20 ms, so much of that tail probably has another cause.
  And ten nodes' pieces queue for one disk here, which they do not on separate machines.
- Direct I/O for tables was the best in the model. Our one attempt on a real wave failed to start, and we did not pursue it: it would
  also take freshly written tables out of the page cache, which reads rely on.
- Recycled files were as good, but a wave needs new space.
- All of this was measured before the store learned to flush less often when it is behind ([cost-of-an-append.md](cost-of-an-append.md)).
  The model says that such bursts cost the journal dearly, so a wave should not be driven until spills fall behind.
