# Five faults that a review of the statuses and of recovery found

All five were found by reading, and each was reproduced by a test before it was fixed. Nothing was measured.

| fault | fix | why not otherwise |
|---|---|---|
| The best copy was damaged, and a deposed leader's copy was at least as long. The recovery compared only positions, so it replaced acknowledged events with others and asked nobody. | The plan compares ranks, and asks for `--on-damage`. | The worse copy may well hold the same events, but the damage hides whether it does. |
| An abandoned copy that was damaged at its first event had the rank of an empty one. After an earlier `--empty-on` it passed for the chosen copy, and its floor truncated the present history. | Such a copy is identified by its last entry. | A second fingerprint in the record would cost every recovered stream eight more bytes. |
| Nodes that failed together vouched for each other's retirement, since each looked up and proven for five seconds. The existing test waited six. | A peer counts only if it was heard two seconds after the old node. The start waits meanwhile. | A probe would do too, but a start cannot wait for one inside a single command. |
| A move that a node had queued before a drain was planned after it, so streams landed on a node whose drain was done. | The registry refuses a plan that adds a draining node. | Nodes could drop their queues, but a plan may already be on its way. |
| `registry members` showed a stopped member as up for two seconds, which is long enough to stop the next. | The leader asks each voter whether it serves. | A shorter timeout only shrinks the window. We first waited for Raft to hear from each voter after the question, but the fault runs showed that a restarted member is heard before it votes. The price is a status that takes a second just after a member freezes. |

**What it taught.** Three of the five acted on something that was true a moment ago. Freshness had been added to one status, and not to its neighbours.
