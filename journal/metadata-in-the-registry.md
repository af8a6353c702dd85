# Setting metadata and its limits in one step

**The problem.** At `fc342921` a set of gRPC metadata had two steps: an append to the stream `name$$`, and then a change of limits. It had been patched five times, and three faults remained. A set could
[stay half made](bugs/metadata-half-set.md), its retry [set its limits again](bugs/metadata-retry-sets-limits-again.md), and metadata [outlived its stream](bugs/metadata-outlives-its-stream.md). The longest names could have none.

## Where it lives

All options were reasoned, and only the chosen ones built.

| option | |
|---|---|
| In the stream's record | The record travels in every message between nodes, and released clients read its bytes. |
| In `name$$`, with the revision that is in force marked in the record | It changes the record too, and a half-made set still needs someone to finish it. |
| An admin command straight to the registry | One step, but a registry write fences nobody. Only the leader can close the stream and write down what the old limits took. |
| Beside the record, stored by the leader's own change of retention | Chosen. The leader only passes the bytes on. The compare-and-set on the epoch also guards the metadata's revision, so the registry needs no new rule. |

A retry is known by a receipt under its id. A short list of ids in the metadata's own row was the first idea, but a caller can make thousands of sets within the two minutes that a retry has.
So each receipt is a row, and a stream keeps its last 16,384. A stream with no metadata has no row, and none is held in memory.

The registry sized its commands on the rule that a change is under 1 KiB. A thousand sets of 16 KiB would have made a log entry four times the size at which its leader steps down. Changes now have a weight (`ProposerTest`).

## What the first release stored

| option | |
|---|---|
| Import each last event at the upgrade | It needs a job that finds every `name$$`, waits for those whose nodes are down, and races new sets. And an old event may have 1 MiB, which the registry should not hold. |
| Read `name$$` until the first set | Chosen. Nodes take no more appends there, so it cannot change under a set. The registry's answer says whether it exists, so other streams pay nothing. |

One step is still separate: after a deletion for good, the client empties `name$$`, and answers "unknown" if it cannot. gRPC shows no metadata from the moment of the deletion either way.
A set that the first release left half made stays so until the next.

At first a retry of one of that release's sets was applied again, and could delete events, because the registry has no receipt for it. A set with no receipt now looks for its id among the last 1,000 events of `name$$`.
A retry that is found there changes nothing. It gets its first answer, or "unknown" if the set may be half made, since that cannot be told from limits that another API has lifted.
At first every set on a stream that has a `name$$` therefore needed its nodes, for ever. Only the first set must, since its revision follows from there. A set that names the latest revision cannot be such a retry, and reads nothing.
One that names none is owed its first answer for four minutes, and the upgrade restarts every node. So a node that has run for that long waits a second at most for `name$$`, and then goes on. That trusts no time of day.

## Cost

A get now needs the registry, and a subscription to `$$name` polls it. These are medians in ms of 100 calls, one at a time, from the stock Node.js client. The two builds took turns three times, each with three nodes and three registry
members on four shared cores. The machine was very busy (a load of 90 on 32 cores, and 7% of its time stolen), so only the first row shows a clear difference.

| | `fc342921` | now |
|---|---|---|
| A set that changes a limit | 95, 57, 45 | 34, 15, 23 |
| A set of 16 KB that changes none | 47, 19, 13 | 36, 16, 23 |
| A get of 16 KB | 4.5, 2.5, 1.6 | 5.2, 3.7, 4.6 |

In two runs of 70 s, 24 callers raced on eight streams, often with deadlines too short to be met, while nodes and registry members were killed in turn. They made 13,911 sets and repeated 5,470 failed calls under the same ids.
Each id got exactly one revision, and each stream's limits were those of its last.
