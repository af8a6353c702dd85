# A tail's first checkpoint was a bare position

- **Found by** an outside test that replayed other systems' bug reports. The same check's reading found the cursor beyond the end.
- **How it showed.** A tail that had been opened at the end stored the checkpoint `2`. After a restore and `confirm-reset` it resumed with no error, and missed the new events at positions 1 and 2. The same held for a start at a position or a time, and for a tail that was reopened past deleted events. A cursor that was opened beyond the end had the opposite fault: its checkpoint resumed as "lost".
- **Cause.** A checkpoint named an event only if the subscriber had been given one. A Java `Checkpoint` also could not say that its position had yet to be reached, which only the HTTP ids could.
- **Fix.** A subscription whose listener hands out checkpoints reads the event before its start, and names that, or says that it was deleted. A checkpoint from a read whose event has gone is judged by the cuts, whatever reset has been confirmed. `Checkpoint` has the form `+41`. `tail --checkpoint` writes its file at every start. [The options and the cost](../checked-starts.md) are in the journal.
- **Tests.** `CheckedPositionsTest`: `oneFromBeforeTheFirstEventTellsHistoriesApart`, `oneFromAReadIsToldLostIfItsPositionHasChangedAndBeenDeleted` and `oneFromBeyondTheEndGoesOnWaiting`.
