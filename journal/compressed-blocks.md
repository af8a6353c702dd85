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
