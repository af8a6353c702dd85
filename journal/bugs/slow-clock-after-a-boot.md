# An expired event showed again after a boot with a slow clock

**How it showed.** In a cluster of two nodes, an event had expired and no longer showed. Its node booted with a clock that was 100 s slow, and showed it again. In the same cluster, one fast clock kept the space of expired events from ever being freed.
The outside review found both, as promises that a documented limit took back.

**Cause.** One wrong clock of three prevents an [agreement](../../docs/guide/retention.md#time). A running node keeps the time that it has, but one that boots had nothing to go by but the slowest clock, and freed nothing.

**Fix.** Each node reports the agreed time that it goes by, and the registry stores it and carries it forward by its own clock, which ignores steps. A node that has no agreement judges and stamps by no earlier time.

That time is exact unless the registry has had an outage, a step forward or a new leader since the last report. Then nodes may have hidden events unknown to it. If the clocks are also over 30 s apart, the node cannot tell which is right,
and refuses a stream whose first event has expired by the latest of them (`Keeper.refusesBetweenClocks`). For this a clock counts as at most 30 days ahead of the carried time, so that one that is a year fast does not close streams of young events.
The fix therefore assumes that nodes do not serve through more than 30 days without their registry.

Freeing no longer needs an agreement, only a time that more than half of all clocks, and at least three, have passed for 240 s. That is what the early end of an agreement means too.

**Tests.** In `AgreedTimeTest`: `anExpiredEventStaysHiddenAfterABootWithASlowClock`, `norDoesItShowIfItExpiredWhileTheRegistryWasDown` and `theSpaceOfExpiredEventsIsFreedWhileOneClockOfThreeIsFast`.
`nothingIsFreedByClocksThatOneOfThreeContradicts` guards the new rule for freeing. The models have no time of day.

**Cost.** After a cold start with a wrong clock and no agreement, streams with events in doubt refuse reads until that clock is set right. A node's report is 12 bytes longer, the registry's answer 17, and its stored state 8. Old logs and states are read as before.
If most clocks have been fast together, a node that boots after they were set right goes by the fast time until its first agreement.

**An attempt that failed.** A node with no agreement refused whatever had expired by the latest clock that it had heard, with no carried time to bound that. One fast clock then made streams of young events unreadable,
which broke `AgreedTimeTest.aWrongClockInTheRegistryLosesNoEvent` and `norDoesItOnceTheRightClocksHaveFallenSilent`.
