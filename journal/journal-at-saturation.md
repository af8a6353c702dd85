# The journal at saturation

**Problem.** Three nodes that were offered 500,000 appends a second served 238,000, and their journal's flushes took 1.5 s at p99, with half the cores idle. We guessed at back-pressure from sealing or merging.

**The cause was neither.** `journal_segment_waits_total` rose by six or seven a second. A load that has just risen has no segments to recycle for its first ten seconds, so each must be filled with zeros first.
That took 64 flushes in a row, began slowly, and was started only when the last spare had been taken. It held the journal to between 65 and 95 MB/s. Late flushes then made everything else dearer.

## The changes

- **A background piece is handed to the disk with `sync_file_range`**, and the file is flushed only every 4 MiB and at its end. The writer waits for the piece before, so the journal still finds about one ahead of it. Tables gain as well.
- **A journal that nearly runs out doubles the spares that are written ahead**, up to eight.
- **A block is compressed only if that saves two fifths**, and not a quarter. Events with 200 random bytes shrink by about a quarter for their headers alone, so merges were expanding and compressing them.

## Measured

The journal alone, given batches of 250 KB one at a time on a busy machine, twice each:

| | MB/s | p99, ms | waits for a segment |
|---|---|---|---|
| before | 120, 128 | 42, 38 | 35, 35 |
| after | 206, 231 | 7.1, 5.3 | 0, 0 |

Three nodes on a quiet 32-core machine were offered 350,000 appends a second over 400,000 streams for 24 s, alternately. "After" also has the changes to [loads](cold-loads.md), of which these runs made none. The three changes above were not timed apart.

| | before | after |
|---|---|---|
| served in the last 5 s, thousands a second | 250, 331, 325 | 350, 349, 350 |
| append p50 then, ms | 446, 475, 537 | 3.4, 3.7, 2.9 |
| the worst p99 of any 5 s, ms | failures; 2,056; failures | 449, 85, 79 |
| one node's waits for a segment | 147, 92, 80 | 0, 0, 0 |
| its mean flush in the worst 3 s, ms | 235, 53, 99 | 1.9, 2.1, 1.7 |

All of storage's threads then took about 0.6 of a core on each node, or 5 µs for an append on three nodes. The loops took 27. The disk took 0.8 GB/s, of the 1.2 to 2.0 that `dd` got.
A profile of spills and merges has no hot spot: it is cache misses, copying and checksums.

## Spills that ended too late

We then gave the store alone about a node's part of 175,000 appends a second: 47 MB/s of journal and 40,000 seals. In every half minute some seal waited 200 ms. A spill aimed to end just as the next buffer filled, and then wrote its
indexes at the urgency that it had before them. It now aims at 85%, and asks before each piece. Runs of 30 s, alternately, on a busy machine:

| | before | after |
|---|---|---|
| the longest wait of a seal, ms | 243, 325, 213 | 27, 24, 92 |
| the journal's p99 in the median second | 3, 5, 3 | 3, 3, 6 |
| in the worst second | 24, 15, 37 | 18, 13, 82 |

Each version also ran once for 330 s, with no wait for a segment. The journal's p99 was over 50 ms in six of those seconds before and in three after, on a disk that others were using. History had about 66 runs by then, and they were still rising.

## What is left

**500,000 appends a second are still not sustained.** Before that last change, the quiet machine served them for 17 s. Then merges began, the journal waited for segments again, and the minute's mean was 331,000. Three nodes need about 1.4 GB/s of one disk
at that rate, which is about what it has. Holding merges back would put that off by 40 s and write less, but would take the runs close to the 160 at which appends are refused. It was [tried later](writing-less.md).

## Not taken: writing the journal past the page cache

[The patch](variants/direct-journal.patch) opens segments with `O_DIRECT`. On a busy machine a flush of 3 KB took 154, 160 and 155 µs of the journal's thread with it, and 156, 183 and 174 without. In C it was 77 against 85,
and the thread slept 2.4 times a flush either way. That is under 2% of a core at a thousand flushes a second, and a restart after a kill would have to read its whole replay from the disk.
