# Two deletions that expected the stream to exist both succeeded

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**How it showed.** Two callers deleted a stream at once, each on condition that it existed. Both were told that they had, though in any order the second finds no stream.

**Cause.** A change has no id. The client took an empty stream in a later epoch for its own work, and the leader did the same with a record that looked as it had asked.

**Fix.** The word now comes from whoever knows. The registry says which changes of retention it did not make, the leader says whether this very request emptied the stream, and the client
succeeds only on that word. Without it the client reports a conflict, or "unknown" if an attempt of its own may have been made. A leader proposes one such deletion at a time, so that the loser
of an ordinary race gets a plain conflict. The same holds for a deletion for good, whose loser is told "deleted". The models in `testing/spec/` do not cover this.

**Test.** `StreamExistsTest.ofTwoDeletionsThatRaceOneSucceedsAndTheOtherIsToldThatItDidNot`. The simulator's checker now rejects two such successes at one position.

**Cost.** Such a deletion ends "unknown" if its answer is lost or its leader changes before it answers, where it used to succeed on a retry. That includes a gRPC Delete that names no revision.
Two answers on the wire have one more field. Nothing on disk changes.
