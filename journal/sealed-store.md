# The sealed store

**Problem.** 800,000 small states a node, rewritten up to 150,000 times a second, beside bulk history, without disturbing the journal.

**Choices**, all reasoned and not compared by measurement:

- RocksDB without its log, since the journal is one. No compression but on the last level of states: payloads hardly compress.
- Ids expire with whole files (FIFO compaction), which costs no rewriting. Chunks under 4 KiB get none, which saves a put for most seals.
- Short histories are dropped key by key, because every range deletion slows later reads.
- Deleting writes almost nothing, so RocksDB has no cause to compact after a drain. We count what was dropped, keep the count in the store,
  and compact at an eighth of the family. `DiskStorageTest` checks on real files that the space comes back, also across a restart.
- Background writes are rate-limited and synced every MiB, and compaction runs at low CPU priority.

**Measured** with `SealLoad`: random seals of 200-byte states over 800,000 streams, while another shard journals 2 KB every 2 ms. Single runs of
8 to 20 s on a busy 32-core machine, with the serial collector. The cores include the generator and the probe.

| Load | Cores | Journal p50 | p99 |
|---|---|---|---|
| None | 0.28 | 0.6 ms | 2.8 ms |
| 40,000 seals/s, each with a 1 KB chunk | 0.95 | 0.6 ms | 3.7 ms |
| 146,000 seals/s (150,000 asked), states only | 1.39 | 0.7 ms | 30 ms |
| As fast as it goes: 166,000 seals/s | 1.62 | 1.0 ms | 54 ms |

So the peak rate is only just met, and takes more than a small node's one core. The p99 at that rate has not been
explained: the collector, the neighbours and RocksDB's flushes are all candidates. Sorting each batch by name is the first thing to try.

**Wrong guess.** I took RocksDB's rule that expiring files by age needs `max_open_files = -1` for long gone. It is not, and the store would not
open. That also showed a danger: any refusal to reopen counted as damage, so an option rejected after an upgrade would have cost every node its id.
Now only corruption and missing files do.
