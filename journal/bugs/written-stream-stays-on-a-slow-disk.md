# A stream that was being written never left a slow disk

**Found by.** The outside review of `90fe847`.

**How it showed.** A stream at factor 1 took 20 appends a second on a disk that needed some hundred milliseconds for each flush. Its move was aborted 73 times in five minutes, and it never got its copies.

**Cause.** A joint ballot is aborted once a client has waited 300 ms. That wait included the leader's own flushes, so on such a disk it was always exceeded.

**Fix.** Three flushes of the leader's own disk, at the time that its last one took, no longer count. The limit of 5 s for a whole joint ballot stays. This changes only when a move is given up, which the model leaves open.

**Test.** `SlowOwnerTest`.

**Cost.** On a leader whose disk is slow, a sync node that is also slow can hold up clients for three more of those flushes.
