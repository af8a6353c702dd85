# The sealed store

**Problem.** A node seals about 100,000 replicas a second, loads as many states, and copies a tenth of its history in a wave, all
without disturbing the journal's flush. The first store was RocksDB. It cost 15 µs a seal; a read sought through every young
file; its compactions were suspected of the stalls in waves; and a flipped bit could crash the process ([damaged-history.md](damaged-history.md)).

**Both sides were built**, behind one contract, and measured by the same `StoreBenchmark`. RocksDB is at commit `e77389a`.

## The comparison

A million streams, sealed at random, 100,000 a second: a state of 100 bytes and one event of 200. *Small* is 9 million such seals (3.0 GB).
In *mixed*, 4 seals in 1,000 are 128 KiB of a hot stream instead (4 million, 3.4 GB). Each then waits until nothing more is written. Processor time is
the whole process's but for the generator: merging, collector and compiler included.

These are single runs on a 32-core machine that others were overloading (load average 20 to 220), where a cache miss was dear and the disk
shared. Ratios of two or more are real; the rest is noise. Where there are two figures, they are two runs.

| | RocksDB, small | Own, small | RocksDB, mixed | Own, mixed |
|---|---|---|---|---|
| µs a seal | 15.1 | **6.8** | 20.6, 25.0 | **16.1** |
| Events a CPU-second | 66,000 | **147,000** | 157,000, 129,000 | **201,000** |
| µs a state loaded | 10.7 | **4.8** | 11.4, 12.9 | **6.9** |
| Bytes written for one sealed | 4.2 | **2.8** | 5.1, 4.1 | **2.6** |
| On disk, MB | **2,640** | 3,230 | **3,570, 3,710** | 4,050 |
| Last 50 events, warm: µs of CPU | 466 | **150** | 167, 92 | **60** |
| The same, cold: p50 in ms; reads | 1.5; **5.8** | 1.6; 8.8 | 0.6, 0.8; **2.3, 1.4** | 0.9; 5.5 |
| All ids of a stream, µs | 387 | **65** | 134, 100 | **39** |
| Export in name order, warm: µs a stream | 67 | **31** | 41, 27 | **20** |
| The same, cold: streams/s | 3,900 | **18,400** | 6,300, 2,200 | **11,300** |
| Import until durable: streams/s | 16,800 | **40,900** | 15,500, 7,600 | **47,800** |

The mixed runs also timed a journal write every 2 ms, whose cost is in their first two rows. Its latencies say nothing: in the last pair the
shared disk could not keep up with the probe, or with 100,000 seals a second, for either store.

**Kept: our own files.** They win on processor time, writes, export and import, and they can say exactly what is damaged. They lose on space
(the index is stored twice, and nothing is compressed) and on disk reads for a cold page, since merging is lazier. A node keeps less than 1 KB of
events in the state instead of making a chunk, so its pages are less scattered than these.

**Missed.** The aims were 3 µs a seal and 2 µs a load. A load's one `pread` alone took about 1.5 µs on that machine, and the rest is cache misses.
Neither has been measured on a quiet one. Mapping the files would save the call, but counts as resident memory and turns a bad sector into a signal.

## Choices, reasoned and not compared

- **Tiers, growing tenfold**, instead of levels. History never overwrites, so merging only buys fewer runs to ask, and filters make asking cheap.
- **Large chunks stay in the tables.** Files of their own would spare hot streams a rewrite or two, at the price of a second garbage collector.
- **Runs of many small tables**, so that a merge commits as it goes, and reclaiming rewrites 32 MiB and not a terabyte.
- **Deletion is an entry**, a cut, that hides older runs. It is as atomic as the seal, and no read has to consult the state.
- **Durability on request is an early spill**, not a second log, which would write a wave's bytes twice.

## What went wrong on the way

- **That copying nothing would be cheapest.** The first buffer kept each seal's objects in a hash map. With 3 million small seals that cost 12.7 µs each,
  mostly cache misses: in sorting, in the collector, in the map. Copying into a few large arrays and sorting longs gave 7.7, and reading ahead so that
  misses overlap, 6.4 (all under a profiler). Searching four-byte hints before a section's entries, done at the same time, made no difference to loads that showed.
- **Keeping the buffer's names in a tree for scans.** One slow scan by the node was enough to make every seal pay for it: a twelfth of storage's time in a
  node's profile. Each page now looks through the names instead.
- **Merging during a wave.** Spills forced every 100 ms made many small runs, and on a quiet machine with ten nodes the mergers wrote 1.6 bytes for each that
  was spilled, while flushes of over 3 ms took 8% of all time. Spills now gather for 400 ms and history's merges are held back. In a run with 8 nodes, mergers
  then wrote 0.26 bytes for each in a wave's first 30 s, and 2 in the next 20, presumably as nodes reached 80 runs. The effect on latency was not measured here.
- **Deleting a table at once.** Unlinking 32 MiB on ext4 with `discard` took 7 to 17 ms, and doubled the p90 of a neighbour's flush meanwhile (1.8 to 3.3 ms,
  on a busy disk). Files are now shortened 4 MiB at a time.
- **Reusing files, or flushing less often**, was tried only in that same sketch: 32 MiB cost 32 ms of processor appended and flushed every 256 KiB, 23 ms overwritten,
  and 18 ms flushed every MiB, with no difference in the neighbour's latency. Neither was taken: the saving is under 0.5 µs a seal, and on a disk of 125 MiB/s
  a MiB is 8 ms in front of the journal.

The journal's own path was left alone. In the profile of an overloaded node its thread took 2% of the process, half of it in `fdatasync`, and copying under 0.1%.
