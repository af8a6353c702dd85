# One fast machine expired young events

An outside test of the admitted faults saw a limit of 12 s take an event after 6 s. The node's timer was checked only by another on the same machine.
It is open. Holding `AgeClock` to the pace of the time of day cured it, but made expiry late in three cases of `OneWrongMachineTest`, and was taken back.
