# A wipe mended damage one chunk at a time

**Found by.** An outside test of erasing on real processes, by a model.

**How it shows.** With 16 KiB of damage in one table, a wipe had mended 17 chunks after 200 s, and had logged the damage 1,900 times.

**Cause.** A rewrite stops at the first damaged chunk, and each mend takes a spill. The obstacle was cleared before that spill, so the rewrite was repeated in vain, each time with one more timer.

**Fix.** When a table stops a merge, all its damage is reported at once. An obstacle is cleared only when its mend has been spilled.

**Test.** `UpkeepTest.aRewriteThatMeetsDamageReportsAllOfItsTableAndWaitsUntilTheMendIsSpilled`.
