# A retry was stored beside its imported event

**Found by** an outside test of the documented caveats, at 70ac8b2b.

**How it showed.** An event whose time was ten minutes early was imported, and its append was retried at once. The id was stored twice.

**Cause.** A leader remembered only the ids of imported events whose own times were recent.

**Fix, in part.** It also remembers the appends that hold the last 16 events of each request, whatever their times. A restore of a live backup no longer has the problem, since it [keeps measured ages](restore-expires-young-events.md).

**What remains.** Earlier ids are not remembered, and a leader that loads its ids again, as after a restart, forgets these too. Every replica knows when old events arrived, and could load the last ids from that. But an import cannot be told from a move there, so every stream of a wave would read its history at its next append.

**Test.** `ExportImportTest.aRetryIsRecognisedThoughASlowClockStampedItsImportedEvent`.

**Cost.** About 512 bytes for each request of an import, for four minutes.
