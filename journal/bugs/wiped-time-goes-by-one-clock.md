# The wiped time was false after a suspension, or a start on a slow clock

**Found by.** An outside test of erasing on real processes, by a model.

**How it shows.** After a suspension of 45 s, a node's time in `cluster wiped` moved on by 45 s, past an erasure that it still held. A start with a slow time of day did the same, even once the clock was right again.

**Cause.** The age of a wipe went by the monotonic clock alone, and at a start by one reading of the time of day.

**Fix.** `WipeClock` takes the greatest age that any clock gives, anew for each answer, and reads other machines' timers first. An answer can take 1.5 s longer on a node that is cut off.

**Test.** `WipedTimeTest.aSuspensionDoesNotMoveTheTimeOn`, `norDoesAStartOnASlowClock` and `evenIfTheRegistrysClockWasSetBackToo`.
