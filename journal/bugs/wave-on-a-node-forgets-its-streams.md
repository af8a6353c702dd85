# A wave with `--on NODE` was done though streams that it had selected had one copy

**How it showed.** `wave start --on n1 --factor 3` counted 20 streams and was paused. A later wave moved 11 of them to n2, at factor 1. The first was resumed, and ended "done, 9 of 9" with exit 0, where it should have been overruled.

**Who found it.** A tester who attacked the operator's tools.

**Cause.** A stream that had left the node stayed selected only because its row named the wave that it obeyed. The later wave overwrote that.

**Fix.** The row also names the active waves that had selected it by a node before a later one took it over (`Row.overruled`). They go on counting it, so they are done only if it does reach their goal.

**Test.** `WavesTest.aWaveOnANodeGoesOnCountingTheStreamsThatALaterWaveMovesOffThatNode`.

**Cost.** A row has one more byte, and one or two for each such wave, in the same format 4 as [the chosen nodes](onto-excuses-other-streams.md).

**Rejected.** A counter in the wave of the streams that it has lost would not see them reach its goal or return, and could not be counted again by a sweep.
