# One fast machine expired young events

**Found by** an outside test of the admitted faults. A limit of 12 s took an event after 6 s, though the time of day was right.

**Cause.** The node's timer was checked only by the registry's, on the same machine. Two nodes on one machine confirmed each other in the same way, even beside a machine that was right.

**Failed attempt.** Holding `AgeClock` always to the pace of its own time of day cured it. But a slow time of day then made expiry late in three cases of `OneWrongMachineTest`, though another machine had confirmed the timer.

**Fix.** Each `Stopwatch` knows what shows it to be another machine's. A peer's timer is this machine's if its readings lie between the question and the answer on the node's own.
The registry's readings cannot be compared, so only another time of day sets it apart. A timer that may be shared counts only while no better one answers, and loses whatever neither machine's time of day has counted. No message changed.

**Test.** `AgeClockTest.aFastTimerThatEveryProcessSharesIsHeldToTheTimeOfDay` and `aNeighbourWhoseClocksAreBothFastGivesWayToAnotherMachine`. `OneWrongMachineTest` passes unchanged.

**Cost.** A cluster on one machine expires events late if its time of day runs slow. That looks exactly like a fast timer.
