# One fast machine expired young events

An outside test of the admitted faults saw a limit of 12 s take an event after 6 s. The node's timer was checked only by another on the same machine.
`AgeClock` is now also held to the pace of the time of day, so a slow time of day delays expiry. The test is `AgeClockTest.twoFastTimersAreHeldToTheTimeOfDay`.
