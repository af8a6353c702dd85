# After a recovery, a retry showed again what a limit had hidden

**How it showed.** A tester of the fixes to clocks and recovery lost two of three disks, which alone had an event that a count had hidden. After `--on-count hide`, a retry that named its position was stored and shown.
So was any retry of a lost event that an age limit had hidden.

**Cause.** The [hold on retries](retry-after-a-recovery.md) let an append pass if it expected the stream's end. That is sound for deletions, since the record puts the end past them. But no record says what a limit has hidden, and the recovered stream ends where its best copy did.
Nor did an age limit start a hold at all, or a count on a stream that came back with no events.

**Fix.** A recovery also starts the hold if the stream has an age limit under 240 s, or has a count and keeps no event. While it lasts, a stream with a count or such an age refuses every new append, and a change that would lift that limit.

**Tests.** `RetentionTest.anEventThatACountHasHiddenStaysHiddenAfterARecovery` now retries, with and without a position. `aRetryDoesNotShowWhatALimitHadHiddenOnALostDisk` covers the age and the empty stream.
Two tests named `SalvageTest` required that an append at the end is taken at once after such a recovery. No node can tell that append from the retry, so they now require that it is refused.

**Cost.** Such a stream takes no append until four minutes after its nodes were retired, even if its copy was whole. It serves reads. No format changed.

**Later.** The hold is gone, and [the recovery waits instead](../recovering-streams.md#waiting-instead-of-holding) (`RecoveryWaitTest`).
