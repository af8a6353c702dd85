# A wave never ended while streams were being created

**Found by.** The outside review of `90fe847`.

**What.** With twenty new streams a second in its range, a wave stayed at "1 s left" until the creations stopped.

**Cause.** A new stream started at the default factor, and so short of the wave's goal. A move takes some hundred milliseconds, and the wave ends only at a tick with none left.

**Fix.** A stream that a running upgrade selects is created where that wave would have moved it.

**Test.** `WavesTest.aWaveEndsThoughAStreamIsCreatedInItsRangeBeforeEveryTick`.

**Cost.** The first append to such a stream is replicated, and with `--onto` it may need a redirect.
