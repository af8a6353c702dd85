# gRPC's "stream exists" was checked, and then the write was unconditional

**What it was.** The gRPC layer asked whether the stream existed, and then appended or deleted with no condition. It was found by reading. It reproduces with six writers that
expect the stream to exist and one deletion: afterwards the stream is there again. A retry of a stored append was also told of a conflict if a deletion had come between, against P6.

| option | why not |
|---|---|
| Write at the position that the check saw | Concurrent writers fail each other, though the stream exists throughout. |
| The same, and retry on a conflict | A busy stream starves a writer, and every append still costs two requests. |
| **The leader checks it, where it checks a position** | Chosen. One request, and ids are looked at first. |

On the wire it is the position 2^63 - 1. A flag would have been ignored by an older node, which would then write unconditionally; this way it answers with a conflict.

**The half that is easy to miss.** An atomic append is not enough. A deletion with no condition truncates at the end that it saw a moment earlier, so an append that arrives in
between finds the stream, is stored, and survives. No order of the two explains that. gRPC's Delete therefore expects that the stream exists too. The leader closes the stream, as
for any condition, and deletes up to the end that it has then. Expecting an exact end instead would have starved the deletion on a busy stream.

**BatchAppend's deadlines** were ignored in four ways: a time of day was raised to 2 s, to forgive clocks; a duration under a millisecond counted as none; the call's own timeout was
not applied; and an append that waited behind another to the same stream was not looked at until its turn came. Each now ends at its deadline. The refusal gives the node's time, so that a wrong clock shows.
