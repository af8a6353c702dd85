# A retry was stored beside its imported event

**Found by** an outside test of the documented caveats, at 70ac8b2b.

**How it showed.** An event whose time was ten minutes early was imported, and its append was retried at once. The id was stored twice.

**Cause.** A leader remembered only the ids of imported events whose own times were recent.

**Fix, in part.** It also remembers the appends that hold the last 16 events of each request, whatever their times. A restore of a live backup no longer has the problem, since it [keeps measured ages](restore-expires-young-events.md).

**What remains.** Earlier ids are not remembered, and a leader that loads its ids again, as after a restart, forgets these too. Every replica knows when old events arrived, and could load the last ids from that. But an import cannot be told from a move there, so every stream of a wave would read its history at its next append.

**Test.** `ExportImportTest.aRetryIsRecognisedThoughASlowClockStampedItsImportedEvent`.

**Cost.** About 512 bytes for each request of an import, for four minutes.

**A second attempt, undone.** A flag in the marks of births said that events had just been imported. For four minutes, an append that named no position first had the leader load all their ids into filters. That recognised every retry, also across a restart, a failover and a move.
An outside test of it imported 6 million events on a heap of 256 MiB. Every append of over eight events was then refused for 240 s, and single ones ran at four a second, where all had taken 20 ms. With four streams of 2 million events, 39 of 43 appends to three of them ended "unknown". By reading, an ordinary restore would have met the same.
That freezes streams in plain use, which is worse than the bug. Loading only as many ids as fit would bring the bug back for large imports, and keep a new format for little gain.
