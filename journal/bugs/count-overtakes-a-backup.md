# A backup that a count overtook saved too few events

**Found by** an outside reading of the backup code.

**How it showed.** A stream with a count of 10 moved on by 8 events between two pages. The backup held 4 events, a state that the stream never had, and succeeded.

**Cause.** After a skip, `PageCursor` stopped at the first end of an append beyond the end that it had surveyed.

**Fix.** Under a count it asks for the end again, and reads on until it has the count or that end.

**Test.** `ChangingStreamTest.aStreamWhoseCountOvertakesTheBackupIsSavedWithThatManyEvents`.

**Cost.** A stream of several pages that overtakes the backup a hundred times is named as unread, where a part of it was saved before.
