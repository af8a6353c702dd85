# gRPC answers lacked positions that stock clients need

**Found by.** An outside review of `fc342921`, which read the sources of KurrentDB's Python, Go and .NET clients.

**What.** The protocol lets an answer say "no position", and ours did. By their sources, the Python client then fails an assertion at every event, and the Go and .NET clients dereference null after a deletion.
The .NET client also waits for ever for the first message of a read that has none.

**Fix.** Events, appends and deletions carry a position of 0. A read at compatibility level 1 ends with the stream's last position.

**Test.** `AnswerBytesTest` pins the bytes. None of the three clients has been run.

**Cost.** At that level, a read that neither starts at the end nor reaches it asks the leader once more, for where the stream ends.
