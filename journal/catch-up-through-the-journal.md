# Catch-up goes through the journal

**Problem.** A sync node must hold a copy durably before it says so. The starting design had chunks written straight into the store, to save writing
them twice.

**Options.** Only the second has been built, so this is reasoning, and the comparison is still owed.

1. Straight into RocksDB. Durability then needs its write-ahead log, which is a second journal, or a flush of the memtable, which takes seconds, or
   an ingested file for each batch, which fragments the first level. The registry's witness of a disk would also need to cover two positions.
2. As ordinary pieces of the log, through the journal, sealed later like anything else.

**Chosen:** 2. The median stream has two events, and for it the journal is the cheap way. There is one path to durability, one position to witness,
and the follower cannot tell catch-up from replication, so the rarely used path is the one that is tested most.

**The price.** Copied bytes are written once more, and pieces of up to 128 KiB share flushes with appends. In a wave that copied about 130 MB/s the
disk wrote 300 to 370 MB/s in all. If a direct path is built, it should be for long histories only.
