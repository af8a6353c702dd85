# A recovery gave up more than it showed

**Found by** outside tests of disks and of the admitted faults, at 70ac8b2b.

| how it showed | cause | fix |
|---|---|---|
| A recovery from an old directory kept 1 of 4 events, and did not say that the directory was old. | The position that the registry had witnessed was used only for streams that never had an event. | Unless half of the members run or have their last disks on offer, the plan and the result name the position from which events are given up, and say whether the copy is old or may only have lagged. |
| A stream with ten kept events came back empty with no `--allow-empty`, from a copy that ended before its truncation. | Only a copy that ended at 0 counted as empty. | So does one that ends before the first kept position, or at it unless it is known to be the latest. |
| A tail that had passed position 1 was not told that a recovery had put another event there. | A sole member's uncommitted end counted as certain if it had the record's epoch. But a restart keeps the epoch, and may have replaced that end. | It counts only if the node's last boot wrote it. Before the third cluster version the registry cannot be told the boot, so it does not count. |

Refusing an old copy outright was rejected: `--accept-data-loss` is the order to use the best copy there is, and released scripts rely on it.

**Tests.** `RecoveryConsentTest`, and `RecoveryCommandsTest.anUncommittedEndIsBelowTheCutOnlyIfTheLastBootWroteIt`.

**Cost.** A later encoding of `CheckedRecovery`. If the owner restarted after a stream's last append, the cut may lie before that append though nothing changed, and a tail that had passed it is told "lost". A copy from after the last heartbeat of a node that then crashed is not recognised as old.
