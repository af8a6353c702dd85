# An admin of one prefix could stop every node with one Restore

**Found by.** The outside review of `90fe847`.

**How it showed.** A `Restore` of a lost stream, whose rank had a negative term, stopped the node that took it. An admin of that stream's prefix could send it.

**Cause.** `Point.ofRank` read signed numbers, which the journal cannot write. The gate asked only for the admin right on the stream, although recovery is for the admin of the whole cluster.

**Fix.** A rank with a negative number is malformed. `Restore` and `ReadCopy` need the admin of the whole cluster.

**Tests.** `SalvageTest.aRankThatNoJournalCouldHoldIsRefused` and `TokenTest.anAdminOfAPrefixRunsItsOwnWavesAndNothingElse`. **Cost.** None.
