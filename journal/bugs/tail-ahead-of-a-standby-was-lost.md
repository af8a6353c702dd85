# A tail that was ahead of a lagging standby was told "lost"

**Found by** an outside test of the operator's tools, by a model.

**How it showed.** A subscriber with a bare position moved to a standby that was two events behind, and got 410.

**Cause.** The node opened the tail beyond the stream's end, and the client took that for a stream that a restore had shortened.

**Fix.** A standby refuses such a tail as one to be retried.

**Test.** `MirrorTest.aTailThatIsAheadOfAStandbyWaitsForTheMirror`.
