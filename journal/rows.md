# Rows and flights

**Problem.** At saturation an append at factor 3 cost 68 µs of processor time over its three nodes, against a roofline of 3.2. [An earlier round](cost-of-an-append.md) had left
"another shape" as the only way on. A new profile, of three one-core nodes with a million streams, agreed. The loop took half of a node and the young collector a quarter. In the loop no method stood out but first touches of objects.
A third of the loop went to receiving messages, a fifth to sending and retiring leaders, and an eighth to loading and evicting replicas that no longer fitted.

## The design

A prototype had kept settled replicas as flat rows, and reached a quarter of the cost. It made rows a second home for a stream, with their own sealing, their own table of ids, and their own reads and tails.
A row left by being sealed and loaded again. That is two of everything, and each needed a safety rule.

**Chosen:** a row is only a *folded* replica: its encoded state, the events since, and ten numbers. It can take the usual append and nothing else. Whatever else is asked of the stream unfolds it at once, in memory.

| question | the prototype's answer | this one |
|---|---|---|
| How does a row leave? | Its entries land, it is sealed, and it is loaded from storage. | It is decoded where it is. Open appends go to a `Leader`, which takes their answers like any others. |
| How is it sealed? | By a second sealer, which `sealAll` and the journal must both remember. | It waits in the same queue, and is unfolded when its turn comes. |
| How are retries known? | By one table of prints for each loop. | The row keeps the leader's `RecentIds`. It can only say "surely new", so the rule is not written twice. |
| How is it read? | By a read-only decoding, with rounds of its own. | It is unfolded, and folded again a tenth of a second later. |
| How does a hot leader become a row? | Its appends are held for a round trip. | It does not. It batches many appends in a turn, and its objects are in the processor's cache. |
| Who sends flights? | Rows, and a second kind of leader. | Everyone. An entry is the short form of the old message and a bit is the short form of its answer, so a leader of either form can have followers of either. |

The model needed one new step, `followBlind`. It holds, and fails if its promise, its position or its proof is left out of the test. Nine planted bugs cover the rest.
The first 150 seeds of the simulator passed on the first run, which is the best argument for having changed no rule.
