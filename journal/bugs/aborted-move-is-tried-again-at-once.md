# A move that had stalled its stream was tried again at once

**Found by** the simulator's [drill on slow disks](../refusing-in-time.md), and left open there.

**How it showed.** An owner took 1.8 s to flush, and its two targets 2 s. The move was aborted after 3 s and again after 5.5 s, and the stream committed nothing for 12.8 s.

**Cause.** The first setback of a move cost no rest, and the second half a second, however long each had held the stream's appends. On such disks the next joint ballot began before the last abort had let one through.

**Fix.** A move whose joint ballot has kept a client waiting for a second rests for three times as long as that ballot lasted (`MoveBackoff`). In the same case the longest gap is now 5.4 s.

**Test.** `SlowTargetTest.aMoveThatHeldAppendsUpForSecondsIsNotTriedAgainAtOnce`.

**Cost.** Such a move ends later. One that needed four attempts gave up its third after 30 s, and not 19.

**What remains.** A single attempt on such disks can still hold a stream for 10 s, since it takes several flushes in turn. The pauses of [an overloaded small disk](first-seconds-of-an-overload.md) were not looked into.
