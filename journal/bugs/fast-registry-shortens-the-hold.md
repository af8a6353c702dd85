# A fast timer in the registry still ended the hold on retries early

**Found by.** Its developer, by reading.

**How it showed.** A [recovery lost the ids](retry-after-a-recovery.md) of deleted events, and the registry's monotonic clock ran fast. Less than two minutes after the loss the stream's node restarted, and a retry stored a deleted event anew.
The same happened with no restart if the recovery was made only when the hold was over by the registry's clock.

**Cause.** A node checked the registry's clock against its own timer, which says nothing of the time before it booted. And the registry did not record a hold that it thought was over.

**Fix.** The registry always records the hold, and adds a time of day: 240 s after the recovery, by the latest of the clocks that it knows.
A node ends the hold only when the registry's clock says so, and either that time of day has come or its own timer has run for 240 s since it heard the registry's clock pass the loss.

**An attempt that failed.** The time of day was first the later of the leader's clock and the carried time. After an outage of the registry and a restart of every node, both can be slow. So the registry now also keeps the latest clock that a node without an agreement has reported.

**Tests.** `OneWrongClockTest.norDoesItForANodeThatHasRestartedOrARecoveryThatComesLate` and `norDoesARegistryWhoseTimeOfDayIsSlowAsWell`. `aNodeThatHasTimedFourMinutesSinceTheLossHoldsNoAppend` shows that other nodes wait no longer than before.

**Cost.** A node that has booted, or been out of touch with the registry, since the loss may hold appends until 240 s after the recovery instead of the loss. The simulator's `RetryHold` now waits that long.
If a clock was far ahead at the recovery, or the node's time is far behind, it holds that stream for 240 s after each of its starts until the recorded time comes.
The record of such a stream is nine bytes longer, and the registry's state eight. Older ones are read as before.

**Not chosen.** Holding for 240 s after every boot needs no time of day, but would last for the life of the stream.

A node's own fast timer is [another entry](fast-timer-forgets-ids.md).

**Later.** The hold is gone, and [the recovery waits instead](../recovering-streams.md#waiting-instead-of-holding) (`RecoveryWaitTest`).
