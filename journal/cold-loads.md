# Loading a cold replica

**Problem.** Most of Hearthline's streams are idle, so an append often has to load its replica first, and a move loads one on three nodes. On separate machines the time before an append is written had a p99 of 3 to 10 ms.
Every load went to a reader thread and back, which is two wakings and a turn of the loop, even if the stream did not exist. It also queued behind clients' pages.

## The kernel read far too much

A script made 11,000 reads of 600 bytes in a file that was not cached, on a machine whose `read_ahead_kb` is 8192. The separate machines have the same setting.

| | largest burst from the disk | all the reads, ms | slowest, ms |
|---|---|---|---|
| rising offsets | 8 MiB | 20 | 0.15 |
| scattered | 8 MiB | 438 | 3.95 |
| rising, with `POSIX_FADV_RANDOM` | 4 KiB | 1,005 | 1.54 |
| scattered, with it | 8 KiB | 760 | 1.36 |

On a disk of 125 MiB/s, 8 MiB is 64 ms in front of the journal. We had [spaced our writes](even-writes.md) in pieces of 128 KiB, and never looked at our reads. But turning read-ahead off makes a scan fifty times slower,
and it had also been what brought the states into the page cache. So both uses had to be replaced.

## What was built

- **Tables are read through a descriptor of our own**, since the JDK can neither advise nor read without waiting. A miss near an earlier one reads 128 KiB ahead.
- **A load that needs no disk is made on the loop.** It reads with `RWF_NOWAIT`, and takes no lock: a background thread that held one might not be running. A turn makes at most 64 such loads, since beyond that one waking serves many.
- **A load that needs the disk has its table warmed**, index and values, at 16 MiB/s. If the pages do not stay, the pause before the next warming doubles.
- **Those loads have their own threads**, and a batch of them, or the parts of a page, are asked of the disk together.

## Measured

In Hearthline on separate four-core machines with their caches dropped, half the loads of the first 30 s were made at once. On the two nodes that we looked at, 93 to 99% were afterwards, at 30 to 1,200 a second.
The effect on the append p99 was not timed by itself: those runs differ in other changes, and in how much their hosts stole.

## Wrong guesses

- **That loads set that p99.** On a node with a hot stream, 2.2% of appends took over 2 ms before being written, at 70 loads a second or at 1,400, and before this change or after it. They are probably the racers that lose,
  whose conflict waits for a round.
- **That a miss should read 16 sections of the index at once.** That was written first. It left the values cold, and warming does both.
- Five scenarios of the simulator failed. Two assumed that every load waits, and two had passed by the luck of their seed. The fifth was real: a slow node sent cold streams elsewhere only because their loads were late.
  It now does so when its flushes are.

Not built: mapping the files, which turns a bad sector into a signal, and answering pages on the loop, which would put decompression there.
