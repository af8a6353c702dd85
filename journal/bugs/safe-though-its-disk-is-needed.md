# `node safe-to-restart` called a node safe to wipe though its disk was needed

**How it showed.** In two ways, with real processes and the documented steps for replacing a disk.

1. n1 was drained, and kept its left copies. n2 then lost its disk, and with it 11 of those streams. `safe-to-restart n1` said "Safe", the operator replaced n1's disk, and the last copies were gone.
2. A lone owner lost power while its streams were being copied to n2. `safe-to-restart n2` said "Safe". After n2's disk had been replaced, the owner came back, and its streams waited for n2.

**Who found it.** A tester who attacked the operator's tools.

**Cause.** `node retire` counts both kinds of stream (`SoleCopies`), and the check had rules of its own (`RestartCheck`), which lacked them.

**Fix.** The check counts the node's left copies of streams that are lost or may be waiting, and the streams of a lone owner that needs it as a sync node. A node that has just died still looks up,
so the owner must have reported since the check began, and if the node has left copies, so must a majority of every quorum. Both kinds count as unreplicated, as lost streams do.

**Tests.** `SafeToWipeTest`.

**Cost.** While a node has left copies, its check probes every node that holds streams.

**Holes in the first fix**, found by a tester who attacked it. The check missed streams that await a recovery from a `set-aside-N` of the same machine, and now counts those that list an earlier id of its name, whether or not that directory exists.
It also missed a witness that a crashed owner needs because another witness is down, and now probes the whole panel. `SafeToWipeTest` has both.

**A third hole**, which a tester suspected and its developer then showed. A stream at factor 1 had moved, and its new owner's copy was damaged. The stream counted as neither lost nor waiting, so the node with the only sound copy was called safe.
The registry cannot know of such damage, so every left copy of a stream at factor 1 now counts as unreplicated until it is freed, which is after its new owner has read the stream back.
A drained node that had such streams is therefore safe to wipe some 30 s later than before. `SafeToWipeTest` has the case. Its two older tests of left copies now run at factor 2 as well, and at factor 1 they check the reason, since the verdict there is always "not safe".
`node retire` at first did not wait for this, and [now does](retirement-gives-up-a-left-copy.md).
