# A machine that woke from a suspension showed expired events again, or refused reads

**Found by.** Two testers, who attacked the fix for [one wrong machine](../one-wrong-machine.md) and then this one.

**How it showed.** A node's machine was suspended for a minute, so that its monotonic clock stood still. It woke, was handed its streams back, and showed events that the other nodes had hidden, or refused reads for as long as it had slept.
After the first fix that still happened if another node was down when it woke.

**Cause.** To such a node the time seems to step forward, and the early end of its interval holds back from any step for 240 s. It also took the late end at the moment of its takeover as a bound on what earlier leaders had hidden, though that end was stale.

**Fix.** A node moves its early end up to a time by which the other nodes already judge ages, if two machines have reached it. After a takeover it serves no read of a stream with an age limit until [a peer has checked its time](woken-machine-stamps-early.md).
A takeover from before a standstill was found no longer bounds the doubt. With only one other machine to go by, the node cannot tell which of the two is wrong, and refuses the reads that depend on it.

**A mistake in the first fix, which lost data.** It took a peer's *late* end for proof of a standstill. A node that missed the registry during a short step forward of all clocks then followed that step at once, hid young events, and a change of limits made that final.
A pong now also carries the time by which its sender judges ages, and the early end goes no further than that.

**Tests.** In `OneWrongClockTest`: `aMachineThatWasSuspendedNeitherShowsExpiredEventsNorRefusesReads`, `aMachineThatWakesWhileAnotherNodeIsDownShowsNoHiddenEventAgain` and `aNodeThatMissesTheRegistryDuringAShortStepOfAllClocksHidesNoYoungEvent`.

**Cost.** The first read of a stream with an age limit after a takeover waits for one round trip. A pong and the registry's answer about the time are each eight bytes longer.
