# A node was sent erased content after its wipe

**Found by** an outside test of erasing on real processes, by a model. The second case came from reading the code for that fix.

**How it showed.** `cluster wiped` gave a node a time after an erasure, although its files held the content.

**Cause.** The node had no event of the stream when it wiped, so [its evidence](../wipe-evidence.md) asked nobody about that stream. It was then sent the event whole, in one of two ways.

1. The sender had the erasure, but had crashed and did not know yet that it was committed. It cannot wait to find out, since that takes the receiver's acknowledgement.
2. The sender had been deposed during a pause, and lacked the erasure. That takes five replicas, or a move.

**Fix.** In the first case the sender says so with the piece, and the receiver takes its time back, as it does for deleted events. A wipe that is under way cannot undo that, since its evidence may be older. In the second case the leader first confirms its ballot with a round, unless it has done so in the last 8 s. If the round itself takes longer, it sends the piece with the warning. That last rule came from a review, and has no test.

| Option | Verdict |
|---|---|
| Mask the event although its erasure is not known to be committed | If the erasure is then cut from the log, the content is lost though nobody was told that it was erased. |
| Take the time back for every copy of old events | Each move would make its targets late. |
| Take it back when the erasure arrives | That may be many pieces later, or never. |
| Compare with every node before a wipe | Any two nodes that are down would stop all wipes. |
| **The sender warns, or makes sure** | Taken. |

We also wrote a rule for a frame that is held up for the length of a wipe, and took it out again. In four attempts in the simulator, the node either made no claim, or did not store the frame's events.

**Test.** `ErasedContentAfterWipeTest`. Three of its four cases fail without the fix, and the fourth checks that an ordinary copy leaves the time alone.

**Cost.** One byte on such a piece, from cluster version 5 on. A move of a stream with three or more replicas takes one more round trip, with no flush.
