# A copy that had just left called a sound stream lost

**What.** A stream was shrinking to one sound node. A read on its old leader met damaged history just after the promotion, and was answered "lost". The simulator's mix of damage and moves found it.

**Cause.** A read that meets damage says "lost" if the record lists a single node, and did not check that this is the node that read. A copy that left used to be deleted at once, which ended its reads with a redirect.

**Fix.** A node that the quorum no longer includes redirects such a read or tail (`Call.failToRead`).

**Test.** `LeftCopiesTest.aDamagedCopyThatLeavesDuringAReadDoesNotCallTheStreamLost`.

**Cost.** None.
