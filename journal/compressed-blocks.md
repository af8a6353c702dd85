# A store that holds a year of history

**Problem.** A year of Hearthline is up to 26 TB on a node, and our tests had 2 GB. A study at 20 GB found five costs that grow with the whole store. A byte of chat took 1.17 on disk. The index outgrew its cache near 250 GB.
Deleting one stream read every index twice. Each commit rewrote the manifest, 26 MB at 200,000 tables. And a scrub would take 70 days.

## Blocks

Neighbouring chunks are compressed together, 16 KiB at a time, with zstd at level 1. The study had compared the choices on real chat: one chunk at a time gives a ratio of 2.5, and 16 KiB gives 3.3 to 3.6. Level 3 with a dictionary adds
3% at a third of the speed, and LZ4 gives 2.3 to 2.6. The library is zstd-jni, which Kafka uses.

- **Chunks are not joined**, though that was the plan. A cut deletes the chunks that end above a position. A chunk that joined a log's last events to staged ones beyond them would be deleted whole. So each chunk keeps its entry, and
  the entry is made small instead: five to ten bytes, with the name once in a section.
- **Spills compress too**, and not only merges, since a table that is [adopted](history-channel.md) is never merged.
- **What saves less than a quarter is stored as it is**, with a checksum for each chunk as before. After a failure ever more blocks are skipped, up to 64, so random bytes pay for about one attempt in a MiB.
- **A block that is one large chunk is copied unchanged** by a merge. The others are decompressed and compressed again.
- **The cost is in damage.** One bad bit now takes a block, which may hold the chunks of several streams.
- A directory's format is raised only once the registry runs this release, before any other write. So the new tables need no switch of their own.

Sections of history could have been expanded to the old layout as they are read, with no change to the readers. At 70 bytes an entry, the cache would then have held no more than before. They are searched as they lie.

## Measured

The store alone, with 204 MiB for its buffers and cache, took appends of five chat events to 800,000 streams, chosen by Zipf 0.8. The events were the study's JSON, with lines of English prose as messages. It was filled as fast as it
went, at about 100 MB/s on four shared cores, so merges were far behind: the first three columns are a worse shape than a real node has. The last is after merging had ended, which happened to leave one run, and so is a better one.
Each figure is from one run.

| payload; runs of history | 5 GB; 39 | 20 GB; 95 | 50 GB; 89 | 50 GB; 1 |
|---|---|---|---|---|
| Bytes of history stored for one of payload | 0.38 | 0.38 | 0.34 | 0.30 |
| Heads and filters, MB | 3.6 | 11.4 | 21.0 | 2.6 |
| Heap in use at rest, MB | 24 | 24 | 30 | |
| The last 50 events, with the whole cache: reads; KB | 4.1; 27 | 7.8; 53 | 12.4; 84 | 1.9; 18 |
| With a cache that holds little but the filters and heads | 4.8; 33 (4 MB) | 8.5; 59 (16 MB) | not run | 2.0; 18 (12 MB) |
| With a hundredth of the cache, 1 MB | 24; 926 | 53; 2,098 | 60; 2,233 | 3.0; 67 |

Before, at 20 GB, a page took 5.1 reads and 21 KB with the whole cache, and 20 reads and 428 KB with a hundredth. That store had been merged more.

**So the aim of 8 reads and 100 KB with a hundredth of the cache is met only by a well-merged store.** With many runs their filters do not fit in 1 MB, and each miss reads a whole head, which is now larger. That imitation of 2 TB is
too harsh on filters: they take two bytes for each stream in each run, and so do not grow a hundredfold. What does is the rest of the heads, about 1 MB at 50 GB. At 2 TB that is 40 MB, beside at most 60 MB of filters in 40 runs, so the
default cache would be just enough. That is reasoned, not measured. The cache gives up sections first, then heads, then filters.

One merge thread for history got through about 190 MB/s of chat. A node that takes chat faster than about a third of that, for long, gathers runs and slows its writers.

## A whole node

`HistoryBenchmark` filled one real node, with a 2 GiB heap, through the client: five chat events to an append, over the same 800,000 streams. It went at 18 to 41 MB/s, and the node refused some appends as overloaded, which were sent again.
It was resident in 2.0 to 2.2 GiB meanwhile. Each column is one run on four cores of a machine that others were loading, the last two far more heavily, so only large differences in time mean anything. A page's reads here include its state.

| payload; runs of history | 5 GB; 27 | 50 GB; 38 | 5 GB; 4 | 50 GB; 4 |
|---|---|---|---|---|
| On disk, GB | 2.07 | 15.1 | 1.87 | 13.2 |
| Live heap; resident, MiB | 262; 1,261 | 420; 1,568 | 308; 1,096 | 308; 1,521 |
| Start with an empty page cache after a stop; after a kill, s | 5.7; 4.1 | 5.4; 3.9 | 9.2; 4.8 | 8.3; 5.7 |
| Appends at 1,550 a second: p50; p99, ms | 3.8; 33 (a) | 5.4; 11 | 7.2; 14 | 7.4; 13 |
| A cold last page: p50; p99, ms | 3.9; 11 | 9.6; 25 | 9.1; 21 | 7.4; 15 |
| Its reads; KB, with 134 MB for indexes | 2.3; 7 | 9.9; 53 | 1.5; 4 | 2.7; 13 |
| With 17 MB | 4.3; 20 | 13.5; 77 | 2.6; 11 | 3.9; 20 |
| With 1.3 MB | 10.3; 55 | 32.6; 153 | 5.2; 36 | 7.3; 64 |

(a) Some of these appends created streams, which waits for the registry. The benchmark was changed to leave those out before the last two columns.

Two changes came of it.

- **An evicted filter is asked by reading 1 KiB of it**, and a head is read without its filter. The file has one checksum for both, so finer ones are taken at the first read and kept in memory, and the format stays.
  At 5 GB with 21 runs and 1.3 MB, that alone took a page from 12.6 reads and 515 KB to 9.8 and 53.
- **A scrub ends by merging at a growth of three.** At rest the 50 GB store had six runs of 1.8 GB, and small ones stranded between larger ones, none of which made a tenfold step. The last two columns are after that merge, which we
  ran on the stopped node under a simulated clock, and a minute of appends. It left one run both times, which is its best case. It rewrote 12 GB in five minutes. Always merging at three would do without the wait, but would about
  double the merges of a wave or of a saturated node.

**So 8 reads and 100 KB with a hundredth of the cache is met after a scrub, and missed before one.** At 2 TB a scrub comes about once a week. Reading a page's parts [together](cold-loads.md) makes their number matter less.

zstd takes 0.6% of the processor while random events are sealed. `StoreBenchmark` still spends 8.3, 8.9 and 8.7 µs on a seal, against 8.1, 7.6 and 7.3 at `fc342921`, alternately. We put that down to the smaller pieces of
[even writes](even-writes.md), and did not time it apart.

## Deleting, the manifest and the scrub

- **Deleting a small stream** from the 50 GB store read 53 to 119 KB, five times, with an empty cache or not. With many runs and an empty cache it also reads a head of each. Only the cut names are looked up, and garbage is counted for each table.
  An exact count would need to remember every name. So the count may be too high, and a table's index is read once before it is rewritten.
- **A commit** among 200,000 tables writes under 4 KiB (`ManifestFilesTest`). The changes follow a snapshot, which is written again once they are as large as it, and at the first commit after a start. So one commit in thousands still writes
  it all. One checksum covers the whole file. With one for each change, damage to both copies would have passed for an earlier manifest.
- **The scrub** rests for less as the tree grows. Its rests take half of 13 days, and the other half is for reading: 26 TB need about 24 MB/s. That is tested on a simulated clock only.

## What went wrong

- The simulator's events are one repeated letter, so its disks no longer filled, and seven scenarios failed. Scenarios now run uncompressed, and the swarm does both.
- A test of real processes damaged a table by replacing a word that compression had removed, and so damaged nothing. It failed, but a check that looks for deleted bytes on disk would have passed for ever. Both now use data that does not
  compress, and the first also damages a block, and counts what it has damaged.
- `StoreBenchmark` repeated one event, and so seemed to write less than half as much as before.
