# After a recovery, a retry stored deleted events anew

**How it showed.** An event was appended and deleted, the stream's only disk was lost, and the operator recovered it. A retry of the append, well within two minutes, then stored the event again. The outside review found it, as a promise that a documented limit took back.

**Cause.** A deleted event stays on disk for 240 s so that its retry is recognised. The record knew that the event was deleted, but its id was only on the lost disk. Even where a directory still had the ids, a recovery that kept no event threw them away.

**Fix.** A recovery now carries the deleted events of its best copy over, for their ids. If that copy lacks some that no copy had freed (`RecoveryPlan.losesIds`), nothing can tell their retries from new appends. The registry then writes a time into the record:
240 s after the last retirement in the old quorum, by its own clock, which ignores steps. Until the registry has told a leader that this time has passed, the leader refuses every append that names no position. Since the time is in the record, it outlasts restarts, moves and another recovery.
An append that expects the stream's end is taken, since no deleted append can have expected that, [unless the stream has limits](retry-of-a-hidden-event.md). A gRPC append that expects no stream ends "unknown" meanwhile, since it would otherwise go on at the end.

**Tests.** `RetentionTest.aRetryDoesNotBringADeletedEventBackAfterARecovery`, and in the simulator's `SalvageTest`, `aStreamThatKeptNoEventKeepsTheIdsOfThoseThatWereDeleted` and `aRetryDoesNotBringBackADeletedEventThatTheOldDiskNeverHad`.

**Cost.** Such a stream takes no unconditional append for up to four minutes, and longer if the registry is down meanwhile. An operator who needs four minutes to get there sees nothing of it. The record of such a stream is a few bytes longer,
the request for a recovery has one more flag, and the registry tells nodes its own clock. Old records and logs are read as before.

**Not chosen.** Having the command wait would hold up reads too. Counting from each leader's start would need no change of format, but would refuse appends after every restart for as long as the stream stayed idle.

**Later.** The hold is gone, and [the recovery waits instead](../recovering-streams.md#waiting-instead-of-holding) (`RecoveryWaitTest`).
