# After a step forward of all clocks, a failover refuses reads of streams with an age limit (open)

**Found by.** A tester who attacked the fix for [one wrong machine](../one-wrong-machine.md).

**How it shows.** All clocks step forward by 25 s, and a leader dies within the next four minutes. The next one refuses reads of a busy stream with an age limit, for up to as long as the step. Events also expire late by the step for those four minutes.

**Cause.** Nodes hold back from a step of all clocks for 240 s, since it may be a fault. But a node that boots after the step has no such memory, and judges by the new time at once. So the last leader may have hidden events by it.

**An attempt that failed.** The registry told each node the latest time by which any other judged ages, and the doubt was capped by that. A second tester restarted a node after the step, let it lead and killed it.
Its vote lapsed, and the next leader showed what it had hidden. A node that boots and is cut off before its first report would escape any such list. A wrong answer is worse than the wait, so the cap was taken out.

**Tests.** `ClockIssues.aFailoverAfterAStepForwardOfAllClocksRefusesNoReads` is expected to fail. `OneWrongClockTest.whatANodeHidAfterItRestartedInAStepOfAllClocksDoesNotShowAgainWhenItDies` fails with the cap.

**Later.** [Ages without a time of day](../ages.md) removed the cause, and what was still open here. `ManyWrongClocksTest` and `AgreedTimeTest` have the cases.
