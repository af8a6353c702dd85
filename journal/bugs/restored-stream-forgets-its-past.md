# A restored stream forgot that it was restored

**Found by** outside tests of backups and of the documented caveats, at 70ac8b2b.

**How it showed.** A tail resumed after position 4 of a stream whose backup ended at 2, and missed three new events with no error. After a salvage, a subscriber's id `3@2` was told "lost", and one from before that recovery was let through. A stream that a recovery had left on one node was restored at factor 1, and called healthy.

**Cause.** A restore created an ordinary record, with the size of the saved quorum as its factor.

**Fix.** A restore is a `ForcedRecovery` that follows the saved ones, so the rules for tails and `confirm-reset` apply unchanged. A complete salvage only carries its recoveries over. A backup asks the registry for the factor that is owed.

- The restore's epoch is a random step above the saved one. The next number would not do: the old cluster may have had a recovery of that epoch after the backup, and the same backup may be restored twice.
- The cut is where the readable events end, so each stream is read once before it is created. With the index's end, damage would have left positions below the cut to be used again. Moving the cut afterwards would have needed another rule of the registry, and a way to tell the leader.

**Tests.** `AfterRestoreTest`.

**Cost.** After a restore, the operator must run `stream confirm-reset --all`, which changes every record. A restore reads its files twice. Each restored record is about 30 bytes longer, and differs from its neighbours. None of this was timed. Two requests and a reply are new, and wait for the third cluster version.

**Found in the fix.** An outside test showed that a complete salvage got no cut though damage had cut it short. It now does. It also showed that a tail which comes before the restore creates the stream, with no cut. That has [a fix of its own](restore-cuts-only-what-it-creates.md).

**Later.** A later generation that is restored on top [now raises the cut](later-restore-keeps-the-first-cut.md).
