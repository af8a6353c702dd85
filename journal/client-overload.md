# What a client does when a node has too much

This design was [replaced](overload.md). Its code is at c503d02.

**Problem.** `saturate.json` gave no result: soon nothing was answered at all. Part of that was a bug in the node
([bugs/late-answer-without-registry.md](bugs/late-answer-without-registry.md)). The rest was by design. The client sent all that it was given, the node timed out whatever
had waited 1.5 s, and the client then tried the other members, which canvassed. Every request was worked on several times, and none in time.

**Choice.** `SendWindow` bounds the attempts at each node, and the rest waits in the client. It starts wide open, halves when a tenth of a tick's answers are refusals or
750 ms late, and doubles in a round trip when answers are prompt. A call that has waited for longer than it has left is refused: with a queue as long as the deadline, every call
would leave just too late. `RetryBudgets` does a different job, and bounds the repeats of calls that have failed.

| three nodes, three times the load that one can serve, scripted (`OverloadTest`) | acknowledged in 5 s, of 25,000 possible |
|---|---|
| no window | 0 |
| with it | over 23,750, and the other members are never asked |

With real processes on a very busy machine, 200,000 streams and 300,000 appends/s offered for 30 s, a steady 76,000 to 95,000 were served. The rest were refused, nearly all
unsent. When the load fell, the queue drained in under 20 s and nothing more failed. That was one run, of the first version below.

**Two versions that were wrong.**

1. *Late meant 200 ms.* A wave on a busy machine shrank windows 139 times with nothing overloaded by clients. Worse, by reasoning and then in a scripted test, a node whose
   flushes take that long at any load would be throttled to nothing. Latency cannot tell a slow disk from a queue, so lateness now counts only near the node's own limit.
2. *The window could close to 32 attempts, each keeping its room for a second.* A fault run of seed 36, with the registry down and the machine far oversubscribed, then failed
   AVAILABILITY 1,265 times. That run was not traced. In the next, answers that had waited for the registry were seen to close windows to 32, which settled streams share. Now 32
   requests may go in every tick whatever is outstanding. The price is that many light clients are not slowed at all, and the node's own admission must deal with them.

**Rejected on paper.** A fixed window suits either a node of one core or one of eight, not both. Serving the newest call first keeps latency low under overload, but would reorder
a stream's appends. Judging by the quickest answer, as CoDel does, misses one overloaded loop among several.

**A limit.** The queue is one for each node. Under a heavy load of which a tenth is stuck for other reasons, the healthy rest is slowed too.
