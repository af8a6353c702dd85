# A log with no index

**Problem.** Raft numbers every entry. Here marks take no position, so entries would have two numbers: an index for
replication and a position for readers. Sealed history would have to be found by both, and each of the two elections in a
move would leave a mark in the history of a stream that may hold two events.

**Options.** Decided by reasoning, before any code; only the second was built.

1. Index and position, with marks kept in history. Familiar, but chunks need two keys, and an idle stream gains a chunk for
   every election.
2. A point is `(ballot of the last entry, position)`. A ballot writes its mark once and each position once, so the pair names a
   prefix, and its order is exactly the order in which logs are ranked. Committed runs can be merged, keeping only the last
   ballot, so marks vanish from history. A chunk is then just a large run, and catching up from history is the same message, and
   the same code on the follower, as replicating one append.

**Chosen:** 2. There is no snapshot protocol at all.

**The price.** A leader cannot tell whether a follower's uncommitted tail is its own once that region has been merged, so it
resends from the follower's commit point. A merged run may lose its head but never its end. And the model showed that an entry
which takes no position cannot be ranked: truncation, when it comes, must ride on a mark of its own.

**A wrong guess.** On paper I first let a follower that was taking committed history keep its old ballot while its position rose,
to avoid storing a ballot with each chunk. That makes a point that names no real prefix. Chunks carry their last ballot.
