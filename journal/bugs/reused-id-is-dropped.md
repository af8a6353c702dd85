# An append with new data under a recent id was acknowledged and dropped

**Found by.** Comparing the rule for retries with KurrentDB's, which stores an append that expects the current revision without looking at its ids.

**Cause.** Ids came before the expected position, so any append with recent ids got their first answer.

**Fix.** A writer that expects a position beyond its ids has seen those events. `Conflicts` now compares the two, and refuses the append as invalid unless type, metadata and data are the same.

Refusing without the comparison would break a writer that was told "unknown", read the end again and sent the same events. Storing the append would put one id into a stream twice, and its own retry would then get the first one's answer.

The first fix missed a writer that deletes a stream and creates it anew under the same id. "No stream" is sent as position 0, which is not beyond the ids. On a stream whose events have all been deleted, its data is now compared too.

**Tests.** `ReusedIdTest`, `NoStreamRetryTest`.
