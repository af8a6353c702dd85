# Leads in replication, and what became of them

These had been noted by reading, or had been left open.

| lead | what we found |
|---|---|
| A stream whose majority needs a member that is far behind counts only as degraded. | It reproduces, and [is open](../docs/known-issues.md#a-stream-that-waits-for-a-replica-to-catch-up-counts-only-as-degraded). The registry knows which nodes lag, but not in which streams or how far. Counting every such stream would call thousands "waiting" at each restart beside a dead node, so leaders would have to report them. |
| A leader that is cut off from the registry may keep restarting a move. | It did not reproduce. With two truncations a second, the move ended within 90 s (`TruncatedWhileMovingTest`). |
| `4@1` passes the cut of a restore in place. | By reading, it does. But clients are given epoch 1 only together with the event, which is compared, or at the start of a stream. What remains is the [known issue](../docs/known-issues.md#a-subscriber-that-saves-only-a-position-can-resume-wrongly-after-a-recovery) of a checkpoint whose event has been deleted. We did not run it. |
| A stream whose only copy is damaged never moves. | It reproduces, and is open. A log has no form for a hole that a copy could carry. |
| A second truncation during a long copy is refused. | It stays open, and no fix was built. To keep its copy, a sync node must know that the epochs between two plans changed only the retention. That takes a new field in the record, and a change to the rule that guards against forced recoveries and old disks. |
| A leader that a promotion leaves out hands over to the first live member, caught up or not. | By reading, its own promotion waits until every new member has caught up. After any other, a member that is far behind yields once. |
| A recovery of one stream ends a vouch's effect on others. | It was not tried. |
