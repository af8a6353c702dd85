# A conditional set of metadata put an old limit back

**Found by** an outside test of [the fix that shows limits in a get](adding-a-metadata-field-lifts-the-limits.md), as a lead. The tests below reproduced it.

**How it showed.** A gRPC get showed a count of 5. The count was raised to 100 through another API. A set that expected the get's revision was accepted, and put the count back to 5.

**Cause.** The get showed the limits in force, but its revision counted only sets.

**Fix.** Any other change of limits makes a revision, in the same command of the registry, if the stream has metadata. A stream that has none shows a revision that is a hash of its limits, and its first set checks that against the epoch for which it proposes.

Giving such streams a real revision was rejected: a default's rollout would add rows for millions of streams, and first sets that expect "no stream" would fail. Using the hash for all streams would have needed no registry rule, but revisions would no longer rise.

An outside test found two faults in the first version. A subscriber was shown today's limits in old revisions, so each now stores its own. And metadata in the first release's `name$$` kept its revision. The registry cannot read that, so it now leaps to one billion.

Before `cluster finalize` the registry may make no such revision, and at first that case stayed open. Now metadata whose stored limits are not those in force is shown at a hashed revision too, and a set that expects the stored one meets a conflict unless it keeps them.
Comparing only the stored limits with those in force would not do. A program could then never change a limit by a get and a set, and a limit that was changed and changed back would pass.

A set that expects "no stream" had [the same fault](first-set-of-metadata-lifts-a-limit.md).

The Java client's data need not name the limits. So before `cluster finalize`, its conditional set that changes them must expect a hashed revision after any new epoch, even that of a move. [Its get shows that](java-set-of-metadata-conflicts-for-ever.md).

**Tests.** `StreamMetadataTest.limitsThatAreChangedInAnotherWayMakeARevision` and `MetadataTest.aFirstSetDoesNotPutBackALimitThatHasChangedSinceItsGet`, with the cases after it.

**Cost.** The registry looks for metadata at each change of limits. The new revisions begin with the third cluster version, and a program that remembers its last revision then meets a conflict after such a change.
