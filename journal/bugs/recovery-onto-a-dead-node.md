# A recovery onto a dead node deleted the last copy

**Found by.** The outside review of `90fe847`.

**How it showed.** The chosen survivor lost its disk after it was inspected. The registry took the recovery all the same, and the other survivor dropped its copy.

**Cause.** The registry asked only that the node was not retired.

**Fix.** The request names the id and the boot that were inspected, and is refused unless the node is up in that boot. The registry learns of a death only after a moment, so this alone narrows the window.
What closes it is that a node which is left out keeps its events until the new quorum has been heard from.

**Tests.** `RecoveryOntoDeadTest` and `RecordsTest.aRecoveryNeedsItsNodeUpInTheBootThatWasInspected`.

**Cost.** `Recover` and `Inspected` have more fields. A `Recover` in an older registry log still replays as it did.
