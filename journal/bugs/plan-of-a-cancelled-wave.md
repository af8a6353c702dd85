# A cancelled wave dropped copies after a later one was done

**Found by.** The outside review of `90fe847`.

**What.** A wave to factor 1 was cancelled, and a wave to factor 3 was done. A node that had not heard from the registry for 50 s then cut five streams to one copy.

**Cause.** The node went on planning from its queue, and a plan did not say which wave it was for. The registry refused plans against the latest wave's factor for only 30 s after that ended.

**Fix.** A plan names its wave, and is refused unless that wave is running and still wants the stream moved.

**Test.** `WavesTest.aPlanOfACancelledWaveIsRefusedHoweverLateItComes`.

**Cost.** A plan is a byte or two longer. Plans in an older log are still read.
