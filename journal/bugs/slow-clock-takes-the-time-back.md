# One slightly slow clock took the agreed time back

**How it showed.** A tester of the fixes to clocks and recovery let a registry member whose clock was 2 s slow take over, or stepped the leader's clock back by as much. Events that had expired showed again.
With only three clocks heard, a step back of 20 s on any one of them did the same for 18 s.

**Cause.** Votes are stored as distances from the clock of the registry's leader, and were dropped only if that jumped by over 3 s. A smaller jump moved every vote with it, so all clocks seemed to agree on the wrong time.
Of three clocks, the slowest alone sets the early end of the interval, and a node followed that end back at once.

**Fix.** The registry drops the votes whenever its leader changes or its clock goes back. A vote that claims to have been sent after it arrived was measured against the old clock, and is measured from its arrival instead.
A node goes back at once only as far as the late end of a new agreement, which one slow clock cannot move. Beyond that its time runs 1% slow until the early end has caught up. It still frees events, and looks for retries, by the early end itself.
That was not enough on real processes, where expired events still showed after a failover. A vote that waits for the election seems as slow as the new clock. So for 10 s after a node has seen the registry's clock go back, it allows the late end to be 5 s low.

**Tests.** In `AgreedTimeTest`: `aSlightlySlowClockInTheRegistryShowsNoExpiredEventAgain`, `norDoesThatOfItsNextLeader` and `norDoesTheSlowestOfThreeClocks`. Also `SteadyClockTest`.

**Cost.** There is no agreement for about a second after each change of the registry's leader, which matters only to a node that starts just then.
If all of three clocks were fast together and only some are set right, a node gives up the fast time slowly, and hides events up to 30 s early meanwhile.

**The fix caused a bug**, which a tester of it found. Of three clocks, a machine whose timer runs fast carries its kept time ahead, and its own clock is the late end. It hid an event of 33 s under a limit of 40 s, and lifting the limit deleted it.
A change that would make such hiding final is now refused while the kept time is ahead of the agreed one (`SteadyClock.isSure`). The hiding, by up to 30 s, remains. The fix stays, since clocks that differ by a second or two are far more common than a timer that is over 1% fast.

**Not chosen.** Never going back at all would let a drifting monotonic clock run up to 30 s ahead.

**Still open.** A node that starts beside the slow clock of three has no time to keep, and takes the early end (`ClockIssues`). It could take the time that the registry has carried, but that rests on [one clock](carried-time-follows-a-fast-clock.md), and a change of limits would then delete by it.
