# A copy that had left mended a later owner with a forgotten event

**How it showed.** A reviewer found it, while attacking the fix that keeps copies that have left. An owner came back on an old disk, which went unnoticed because its witnesses had lost theirs too. It gave a position out again,
and the stream moved to another node. That node's history was then damaged, and a copy from an aborted move mended it with the forgotten event, in the place of an acknowledged one.

**Cause.** The owner [notes where it may have parted](owner-aborts-without-asking.md) from such copies, and takes no mend from them beyond that. But the note stayed on its disk when the stream moved.

**Fix.** A leader sends its partings with every piece of its log, and a follower stores those that it lacks before it answers (`Replicas.inherit`). A promotion needs an answer from every new member, so each has them.

**Tests.** `LateAbortTest.norDoesItMendALaterOwner`, and `DivergencePointTest`.

**Cost.** One byte in each message that carries a piece, and a new kind of record in the journal.
