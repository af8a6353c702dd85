# A node's wrong timer deleted young events while the clocks did not agree

**Found by.** Its developer, by reading, while writing down [the fault model](../one-wrong-machine.md).

**How it showed.** In a cluster of two nodes one machine ran fast. Once it was 30 s ahead there was no agreement, and it hid and freed events before their time. A machine that ran slow stamped events early, with the same result.
During an outage of the registry that happened in a cluster of any size.

**Cause.** Without an agreement a running node carried the time on by its monotonic clock, and nothing checked that.

**Fix.** Nodes tell each other the time that they have kept, through the registry and in their answers to pings. A node widens its interval if no other's time is within a second of its own.
It frees by age, and makes final what an age hides, only by a time that another machine has just confirmed. [One case is left](../one-wrong-machine.md#what-cannot-be-done), in which there is no such node.

**Tests.** In `OneWrongClockTest`: `aMachineThatRunsFastWithoutAnAgreementHidesNoYoungEvent`, `norDoesOneThatRunsSlowStampEarly` and `whatAFastTimerHidesWhileTheOtherNodeIsDownIsNotDeleted`.

**Cost.** A pong is 16 bytes longer, and each event loop sends two pings a second while there is no agreement. While every other node is down, expired events keep their space, and a change of retention is refused if the stream's age limit hides any.
A node with right clocks follows a wrong one outwards if it hears no other, so its events then expire late.
