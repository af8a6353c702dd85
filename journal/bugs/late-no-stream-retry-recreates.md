# A late retry of a gRPC "no stream" append brings its deleted event back

**Found by.** A tester who attacked the clients and connectors.

**How it shows.** An append that expects no stream is stored, and the stream is deleted. Over four minutes later the same append is sent again. It is stored anew, since a deleted stream meets "no stream".

**Why it was first thought impossible.** By then the event has been freed, and its id with it. The node holds the same, and is sent the same, as if another writer with a new id were creating the stream anew, which KurrentDB's clients rely on.
Answering "unknown" to both would stop every such writer for good, and [keeping every id](promises-that-limits-took-back.md#a-retry-of-a-freed-event) would free no space.
A retry within two minutes is recognised, and so is one that names a revision.

**Fix.** Not every id is needed. Such an append can only have begun a life of the stream, so each replica keeps the position and a 64-bit digest of the last 512 that did (`Creations`).
The first is noted only when its event is freed, so a stream that keeps everything pays nothing. The digest covers the data too, since an application that derives ids from its entity may create the stream again under the same id.
The retry ends "unknown" and not "stored", because the same bytes may be meant as a new append. The list also lets a rival be told of a conflict, which replaced a search of up to 32 deleted positions.

**Lives that began under the first release** have no note. So before a replica first frees anything, it notes its oldest event and the first that its record keeps. Those are where such a life can still be seen to begin.

**What is left is in the fault model.** Each remaining case needs a request that is over four minutes late. 70ac8b2b kept 16 lives, and 512 only moves the limit.
Answering "unknown" once any life is forgotten was considered and rejected: a program that uses one stream as a lock would be refused for good. A filter of fixed size ends the same way when it fills.
To tell every old id from a new one takes some bits for each life, so no state of bounded size can, and this state is rewritten at each seal.
What the first release freed is gone. A backup could carry the digests, but not those of lives that began after it, so retries must end before a restore in any case, and that was not built.

**A failed attempt.** That "unknown" was later built, as one condition in `NoStreamAppend`. After 516 lives it stopped the old append. It also stopped a new writer with a new id, and no retry could end that.
Reading, finding no stream and creating it is how stock clients work, so this traded a fault of very late retries for one of plain use, and was undone.

No bounded state can do better. Streams with enough different pasts outnumber its values, so two share one. Some append created the first and never reached the second, and the node must give both the same answer to it.
Keeping a digest of every life outside the replica's state would be exact. It needs a new kind of stored data that every copy, move and backup carries and no deletion frees, and was not built.

**Tests.** `NoStreamRetryTest`, which now has that new writer too. `RetentionIssues` shows what is left.
