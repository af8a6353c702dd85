# A retry that began within two minutes outlasted the memory of ids

**Found by.** The outside review of `90fe847`.

**What.** An append ended "unknown" at its deadline of 90 s, and was sent again at once. The nodes came back after 160 s and stored it a second time. Every clock was right.

**Cause.** Ids were remembered for the two minutes of P6 and 30 s of slack. That left nothing for the time that the retry itself may take.

**Fix.** They are remembered for 240 s, which includes the longest deadline of any API (`Limits.MAX_DEADLINE_MILLIS`). The simulator now demands 210 s.

**Test.** `AgreedTimeTest.aRetryIsStoredOnceThoughItTakesAsLongAsACallMay`.

**Cost.** Ids take 60% more memory at the same rate of appends, so a stream reaches its share of that memory at a rate that is lower by three eighths. Deleted events stay on disk 90 s longer.
