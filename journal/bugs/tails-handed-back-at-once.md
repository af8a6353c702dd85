# A returning node was handed all its tails at once

**How we knew.** [At full size](../full-size.md), a machine lost its power at second 1,564 and served again at 1,585. The loss itself made no delivery later than 2 s. The return did: between seconds 1,594 and 1,598, 766 deliveries on 27 runners took 2 to 5.9 s.
The node had 6,806 subscriptions at 1,590, and all its 41,065 at the next sample.

**The cause**, inferred from those counts and then reproduced in the simulator. Streams went back at the pace of a wave, which counts a stream and not its tails, and rises while appends are quick.
Each tail must then subscribe at the returned node, which lets a connection open only a few at a time, so that tails yield to appends. A tail with an event to deliver waited in its client behind the idle ones.

| option | why or why not |
|---|---|
| Let the node hold idle tails, as after a failover | The queue is in the client, which cannot know which tails have events. |
| Call the node busy while subscriptions queue, which stops the handing back | It would follow the machine's real speed. But a busy node is also not ready, and is shown as backlogged. Not built. |
| **Hand back no more than 2,000 tails a second to a loop** | Chosen. Nothing is urgent about handing back, so a low fixed pace costs little: 41,000 tails take 20 s. |

`ReturningTailsTest` has 24,000 tails on a client that can open about 3,000 a second. Without the pace, a delivery is over 2 s late six seconds after the return. With it none is. It has not been run again at full size.

The pace does not apply to a wave onto new nodes or to a drain, where each stream is also copied.
