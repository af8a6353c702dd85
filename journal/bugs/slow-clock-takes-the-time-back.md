# One slightly slow clock takes the agreed time back

**How it showed.** A tester of the fixes to clocks and recovery let a registry member whose clock was 2 s slow take over, or stepped the leader's clock back by as much. Events that had expired showed again.
With only three clocks heard, a step back of 20 s on any one of them did the same for 18 s.

**Cause.** Votes are stored as distances from the clock of the registry's leader, and were dropped only if that jumped by over 3 s. A smaller jump moved every vote with it, so all clocks seemed to agree on the wrong time.
Of three clocks, the slowest alone sets the early end of the interval, and a node follows that end back at once.

**Fix.** Commands carry the leader's monotonic clock, votes are measured against that, and each vote names the leader that it was measured against.
The slowest of three clocks still takes the early end back, since it may be the only right one. A leader then [refuses a read](../one-wrong-machine.md#the-invariant) whose first event it, or an earlier leader, may have hidden, until that event has expired again.

**Tests.** The tests of slow clocks in `OneWrongClockTest`, `AgreedTimeTest.aSlightlySlowClockInTheRegistryShowsNoExpiredEventAgain`, and `OneWrongMachineTest`.

**Cost.** While one of only three clocks is out by up to 30 s, a stream with an event that is about to expire refuses reads for up to that long after a setback, a restart or a change of leader. With right clocks that is some milliseconds.
There is no agreement for about two seconds after each change of the registry's leader. A command is 8 bytes longer, a vote 17 and its answer 32. Old logs and states are read as before.

**The first fix was not enough.** It dropped the votes whenever the leader changed or its clock went back. A vote that had waited for the election still seemed as slow as the new leader's clock.

**An attempt that was taken out.** A node went back at once only as far as the late end of a new agreement, and otherwise let its time run 1% slow. For 10 s after the registry's clock had gone back it allowed 5 s more.
That cured both cases. But the next tester showed that a machine whose timer runs fast then kept a time up to 30 s ahead, hid young events, and deleted them when a limit was lifted. One step of the registry's clock during a restart did the same.
That is worse than showing an expired event. `FastTimerTest` now guards against it.
