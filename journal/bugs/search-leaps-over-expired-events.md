# The search for expired events leapt over some, and they showed again

**Found by.** Its developer, by reading. It was first left open because the fix is slower.

**How it showed.** A leader with a fast clock stamped 100 events ahead. One event with a right stamp followed, expired, and took those with it. After 300 more had been stamped ahead and the leader had restarted, all 101 showed again.

**Cause.** The search for the first unexpired event is a binary search. Once it was in a run of stamps that were ahead, it took any later such stamp to be part of the same run, and never read what lay between.

**Fix.** Such a run is read event by event. The log remembers the earliest times of what was read, in stretches that double in length, and a later search reads a stretch again only if it holds a time that now matters.

**Tests.** `OneWrongClockTest.eventsThatHaveExpiredBetweenTwoLongRunsOfStampsAheadDoNotShowAgain`, `norDoTheyShowAgainAfterARestart` and, for the cost, `aLongRunOfStampsAheadIsReadOnlyOnce`.
The second is caught by the simulator's own check that what a read has skipped stays gone. `KeepingTest.whatAReadHasSkippedIsShownOnlyToACallThatBeganBefore` shows that check firing on a doctored history.

**Cost.** If a stream's first unexpired events were stamped ahead, the first search after its replica is loaded reads the whole run, 16 KiB at a time, and reads of a stream with an age limit wait for that.
As the run expires, each event is read again a number of times that grows with the logarithm of its length. Each replica in memory has one more field. Streams with right stamps are searched as before.

**Not chosen.** Remembering one earliest time for the whole run would have it all read again whenever one event expires.
