# One slightly slow clock takes the agreed time back

This one is only partly fixed.

**How it showed.** A tester of the fixes to clocks and recovery let a registry member whose clock was 2 s slow take over, or stepped the leader's clock back by as much. Events that had expired showed again.
With only three clocks heard, a step back of 20 s on any one of them did the same for 18 s.

**Cause.** Votes are stored as distances from the clock of the registry's leader, and were dropped only if that jumped by over 3 s. A smaller jump moved every vote with it, so all clocks seemed to agree on the wrong time.
Of three clocks, the slowest alone sets the early end of the interval, and a node follows that end back at once.

**Fix.** The registry drops the votes whenever its leader changes or its clock goes back. A vote that claims to have been sent after it arrived was measured against the old clock, and is measured from its arrival instead.

**Tests.** In `AgreedTimeTest`: `aSlightlySlowClockInTheRegistryShowsNoExpiredEventAgain` and `norDoesThatOfItsNextLeader`.

**Cost.** There is no agreement for about a second after each change of the registry's leader, which matters only to a node that starts just then.

**Still open.** The slowest of three clocks still takes the time back (`ClockIssues`). And on real processes expired events still showed after a failover, probably since a vote that waits for the election seems as slow as the new clock. No test shows that.

**An attempt that was taken out.** A node went back at once only as far as the late end of a new agreement, and otherwise let its time run 1% slow. For 10 s after the registry's clock had gone back it allowed 5 s more.
That cured both cases. But the next tester showed that a machine whose timer runs fast then kept a time up to 30 s ahead, hid young events, and deleted them when a limit was lifted. One step of the registry's clock during a restart did the same.
That is worse than showing an expired event. `FastTimerTest` now guards against it.

**Left to try.** Have the registry tell the median of three clocks, which one wrong clock cannot move either way, and keep a time only up to that. Have each vote name the leader that it was measured against.
