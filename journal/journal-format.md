# The journal's format

**Problem.** Every append waits for one flush of the journal. After a crash, a torn tail must be told from damage, because the
first is normal and the second costs the node its id. Recycled files are full of old, valid-looking records.

**Choice.** One frame for each flush, padded to 4 KiB, and never more than one unflushed. Then only the last frame can be torn, and
any frame beyond a broken one proves damage. Reasoned and rejected, not measured:

- Packing records into a half-used sector saves space but rewrites acknowledged bytes. Padding costs at most 4 KiB a flush.
- Several writes in flight might raise throughput, but a gap would then be legal, and damage could hide in it.
- Starting a fresh segment at each restart is simpler, but moves the position forward, and an old disk could then pass the registry's check by restarting.

The salt is there because payloads belong to clients. After a torn write, a shorter frame leaves the old one's payload exactly
where the next frame is looked for.

**Direct I/O.** Write and `fdatasync` into a written 64 MiB file, from a heap array; two runs each, on a busy 32-core machine with ext4.

| Write | Page cache: p50; CPU | Direct: p50; CPU |
|---|---|---|
| 4 KiB | 123, 126 µs; 58, 48 µs | 111, 126 µs; 46, 39 µs |
| 64 KiB | 129, 171 µs; 61, 73 µs | 135, 123 µs; 62, 49 µs |
| 1 MiB | 532, 709 µs; 311, 306 µs | 1,000, 1,311 µs; 720, 819 µs |

Direct I/O saves about 10 µs of CPU on small writes and took twice as long on large ones, perhaps because of Java's copy into an
aligned buffer. That does not pay for a second code path with a fallback, so the journal uses the page cache. Not measured on a small
machine, or under memory pressure, where a recycled segment's pages may have been evicted.

**Checked by** `CrashTest` (5,000 seeds of 13 starts each passed; the build runs 300) and by flipping every bit of a small journal in `JournalTest`.
