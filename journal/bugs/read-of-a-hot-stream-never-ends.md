# A read of a hot stream never ended

**Found by** an outside test of the clients and connectors, at 70ac8b2b.

**How it showed.** At 4,000 appends a second, `streamlift read` and a stock client's `readStream` were still following the stream after 40 s.

**Cause.** Both stopped only at an empty page. The guard of [an earlier fix](read-chases-the-tail.md) works within one call of the Java client, and these make a call for each page.

**Fix.** Both ask where the stream ends before they pass on their first page, and stop there. The first form of the gRPC fix also waited for the answer before sending that page. In a burst of reads that would have kept every first page in memory.

**Tests.** `ReadCallTest.aReadOfAStreamThatKeepsGrowingEndsWhereTheStreamDid` and `CommandOutputTest.aReadEndsWhereTheStreamDidWhenItBegan`.

**Cost.** None. The question takes the place of the empty page.
