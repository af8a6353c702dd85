# A stream said "deleted", and went on acknowledging appends that later vanished

**Found by.** A tester who checked the promises under faults.

**How it showed.** A leader was killed just after it had proposed a deletion for good with no condition. `GET /v1/streams/{name}` then answered 410, while the other two members elected a leader and served appends and reads.
When the first node returned, all those events went.

**Cause.** Only a change with a condition closed the stream, so only the dead node's disk knew of the doubt. And the description of a stream went by the registry's record alone.

**Fix.** Every deletion for good now closes the stream first, so whoever takes over settles the record before it takes an append (`Keeper.mustClose`). That is the rule in the model's "closing" runs, with a condition that always holds.
A closed stream can still be read, so the description says "deleted" only once the stream's leader does.

**Tests.** `ChangeInDoubtTest.soItIsIfItsLeaderDiesToo`, for `DELETE_FOR_GOOD`. `DescribeDeletedTest` covers the description.

**Cost.** A deletion for good takes one more election, and holds appends if the registry stops in its midst, as a conditional one does. Describing a deleted stream needs its quorum.
