# A rollout of limits ended early, stalled, or passed streams over

**Found by** an outside test of rollouts. Its scripts were lost, so each find was first shown again in the simulator.

| how it showed | cause | fix | test in `RetentionRolloutTest` |
|---|---|---|---|
| It was "done" while deleted events showed, after a stream's leader was killed. | The registry trusted its own row, of which only the dead leader knew. | The stream is owed the limits until a leader restates them, which it does only once a majority has the record. | `itIsNotDoneWhileTheSuccessorOfAKilledLeaderShowsWhatItDeleted` |
| It stalled on a slow node. | That node sends away a request whose stream it would have to load, and `RolloutWorker` never insisted. | It asks again and insists, as a client does. | `itEndsOnASlowNode` |
| It passed streams over beside a dead node. | A leader that was not first in its quorum was given its streams only if it held the one at which the registry's check waited. That one was on the dead node alone. | Any node whose passes change nothing goes through all its streams. | `aStreamOnADeadNodeHoldsUpNoneWhoseFirstNodeIsCutOffFromItsPeers` |

**Not chosen.** Insisting every time would take streams from their leaders.

**Wrong guess.** A slow disk alone stalls it. The replicas must also be out of memory.

**Cost.** Each stream takes two changes of its record instead of one, of which only the first holds appends. While a rollout waits, every node scans all its streams, at pauses that double up to five minutes.
