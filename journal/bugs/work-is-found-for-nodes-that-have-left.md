# A wave on 1,000 nodes stood still twice, for half a minute or more

**Found by** [the second run on 1,000 nodes](../a-thousand-nodes.md#the-second-run).

**How it showed.** The wave fell from over 10,000 streams a second to about 1,000, while the nodes had no moves open and nothing held them back. `wave list` and `node list` timed out during the first stall. Each stall ended within five seconds for all nodes.

**Cause.** The threads that answer `FindWork` were saturated, on all three members in the first stall and on one follower in the second. Two mistakes added up.

1. A page of a wave onto new nodes picked those 20 from all 1,000 again for each set of stragglers that it passed over. That and the copying of the ring took about half of those threads' time in a profile of a later wave.
2. Up to 4,096 questions waited in order, however long that took. A node gives up after 3 s and asks again, so a queue that long serves only nodes that have left. This is inferred from the code and from how sharply the stalls ended. The wait itself was not measured.

**Fix.** `OntoTable` keeps the chosen nodes for each placement. Questions for work have threads of their own, so statuses do not wait behind them, and one that has waited for a second is refused.

| two waves on those nodes with no load, one run each | before | after |
|---|---|---|
| Samples of those threads in the first 80 s, on all members | 2,825 | 1,241 |
| Streams moved in 82 s | 891,000 | 819,000 |
| Slowest eight seconds after the first ten, streams a second | not measured | 6,500 |

The first pair of waves went to factor 4 and the second to factor 5, so the second copied more. Neither had appends, and we saw no stall in either. So this shows only the saving. A third run, with the load, had no stall, and no status timed out in it.

**Tests.** The last of `SeparateQueriesTest`, and the second of `OntoTableTest`.
