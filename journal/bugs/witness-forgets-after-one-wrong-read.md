# A witness forgot all that it knew after one wrong read

**Found by.** A tester who read the core, as a lead. It was reproduced in a test of the class, and not on real processes.

**How it showed.** A node read its file of [witnessed positions](old-disk-passes-for-good.md) wrongly, once, as it started. It then testified that it had witnessed nothing, and its next save overwrote the sound file. A peer's old disk could pass on that word.

**Cause.** The file was read once, and one that could not be read counted as empty.

**Fix.** It is read twice, as the journal and the identity are, and the higher entries count. A file that is really lost remains part of the known issue of witnesses that lose their disks.

**Test.** `WitnessFileTest.oneWrongReadMakesItForgetNothing`.

**Cost.** A second read of 8 KiB at each start.
