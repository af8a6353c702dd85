# Remembering where moved streams are

**Problem.** A client sends to the home of a stream's slot, and must remember the streams that are elsewhere. During a wave of five million, or
while a node that led 270,000 is down, that is a lot of streams, and the table sits on the thread that carries every append.

All figures: five million names `channel/N` on 160 routes, heap in use after a full collection, one run each, on a busy 32-core machine.

| | 1 million | 5 million | entries kept | slowest insert |
|---|---|---|---|---|
| `HashMap<StreamName, Route>`, one shared value | not measured | 452 MiB | all | 195 ms |
| 64-bit hashes, one bucket of 8, 64 segments | 161 MiB | 191 MiB | 98.0% | 31 ms |
| 64-bit hashes, the emptier of two buckets of 8, 256 segments | 23 MiB | 95 MiB | all | 63 ms |

The slowest insert includes collector pauses and the machine's other load, so only the first is telling.

**The wrong guess.** The second row was written first, on the arithmetic of 12 bytes an entry, and it passed its tests. Measured, it took about 170 bytes an
entry at a million. A segment doubled when any one bucket filled, and with one choice that happens while the table is mostly empty. Its total was also twice what
its places add up to; the likely cause, not confirmed, is arrays just over a region of the G1 collector in size. Two choices of bucket and smaller segments cured both.

**Names are not kept**, only a salted 64-bit hash. Were two to collide, a stream would get another's epoch, and one that is too high would make the client
distrust every redirect. So a call that misses its deadline also drops its entry.

**A node that stands in for a dead home is remembered too**, though no redirect named it. Otherwise every append would keep insisting for as long as the home
is down. The entry leaves when the stand-in redirects to the home again. This was reasoned, not measured.
