# Compaction at the lowest priority brought a busy node down

**What.** RocksDB's compaction threads ran at nice 19, so that they would never delay an append. On two-core machines a wave keeps both cores busy for
minutes, and they got almost nothing. Level 0 grew to 35-39 files, every page read had to look in each, and the readers went from 15% of a core to 45-50%.
That left still less for compaction. Forty seconds into the wave one node, on a host that was taking a third of its time, fell behind for good.
Millions of operations failed. No answer was wrong.

**How found.** By [a run](../runs/machines.md) on twelve small machines at 95cd4ea. A profile showed the time in the iterator's seek, and
RocksDB's log showed the files. On one large machine some core had always been free.

**Fix.** The store that replaced RocksDB for history merges at ordinary priority, paced by what arrives. In the next run the readers took 4-6% of a core
throughout the wave.

**What it taught.** Work that makes the foreground cheaper is not background work. Priority decides nothing until the processor is full, and then it must not
be what goes without.
