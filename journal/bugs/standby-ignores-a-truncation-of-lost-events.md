# A standby kept truncated events that its source had lost before

**Found by** an outside test of the operator's tools, by a model, on real processes.

**How it showed.** A recovery at the source gave up a stream's first events, which the standby kept. The application then truncated the source before one of those, and the standby went on showing them all.

**Cause.** While a loss was noted, the mirror copied no first position at all. That rule dates from when a record had one position for both truncations and losses.

**Fix.** It copies the position that was ordered, unless the record had the whole loss as truncated when the mirror first saw it (`Divergence.deletedBelow`). That may be the work of a recovery below cluster version 5, and still waits for the next event to go.

**Found in the fix.** The first version ignored every truncation that equalled the loss, which an outside test showed to be the most natural one. The note now has a bit for how the loss was first seen.

**Test.** `StandbyNotesTest.eventsThatTheSourceHasLostGoOnceItTruncatesThem`.
