# A late retry of a gRPC "no stream" append brings its deleted event back

This one is open.

**Found by.** A tester who attacked the clients and connectors.

**How it shows.** An append that expects no stream is stored, and the stream is deleted. Over four minutes later the same append is sent again. It is stored anew, since a deleted stream meets "no stream".

**Why no rule can fix it.** By then the event has been freed, and its id with it. The node holds the same, and is sent the same, as if another writer with a new id were creating the stream anew, which KurrentDB's clients rely on.
Answering "unknown" to both would stop every such writer for good, and [keeping every id](promises-that-limits-took-back.md#a-retry-of-a-freed-event) would free no space.
A retry within two minutes is recognised, and so is one that names a revision.

**Test.** `NoStreamIssues`, which is expected to fail.
