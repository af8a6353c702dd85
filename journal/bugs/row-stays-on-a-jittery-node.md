# A hot stream that had become a row stayed on a jittery node

**Found by** `HotHandoverTest`, when a new file shifted the timing of its seed.

**How it showed.** A hot stream was never handed over, though its leader's loop was late all the time.

**Cause.** The leader had been idle for a moment, so its replica was folded into a row. Appends to a row do not pass the code that [hands a stream over for jitter](../jittery-leaders.md).

**Fix.** On a jittery loop, a row with the ids of a hot replicated stream gives its appends to a leader.

**Test.** `HotHandoverTest.aHotStreamLeavesAJitteryNodeOnceAndReturnsWhenThatIsCalm`, unchanged.

**Cost.** Such streams take the slower path for as long as the jitter lasts.
