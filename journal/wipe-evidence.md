# The evidence for a wipe

The time that `cluster wiped` gives is a statement that users pass on. An outside test made it false in four ways, and each came from taking the absence of bad news as proof.

## Has the node every erasure?

| Option | Verdict |
|---|---|
| The registry calls the node ready | This was the bug. Readiness comes from leaders' reports, and a leader may be gone. |
| Wait until every peer has reported since the round began | One node that is down would stop all its peers' wipes, and a report may rest on an old sweep. |
| Look up every record in the registry | It shows truncations but not erasures, and costs a linearizable read for each replica. |
| Ask peers about named streams | The cheapest, but it needs a new message, and a second way until the cluster is finalized. |
| **Compare as a restarted node does** | It needs no new message and no leader. Taken. |

A majority had every change that was answered, so it is enough that the members which were not heard are no majority. At factors 1 and 2 that needs no peer. The registry is asked only for the records of streams that are changing their quorum.

The cost is that each peer scans its states once for each wipe of a node that it shares streams with, as after that node's crash. The wait of 16 s for leaders' reports became one of 10 s, and the comparison adds 2 s on a small cluster.

The question of a comparison carried only the asker's boot, so a late answer to one round could have passed for the next. The peer only echoes that field, so each comparison now puts a number of its own there.

## How long ago was it?

The age clock takes the least that two clocks have counted, so that nothing expires early. A wipe needs the opposite, so it takes the most of four: the timer, the standstills that peers have seen, the time of day, and the registry's. The other clocks lead by the delays of messages, which would have made the time flicker. They are allowed 2 s, which the round's first 10 s pay for.

An answer waits for the peers' timers, for up to 1.5 s. The command counts back from when it asked, and allows a second, so the node gives the age as of the question's arrival. Otherwise a node with slow peers would have been late for ever, and never have begun another round.

The file keeps its format, and holds the earlier of the two times of day. A running node that sees both set back lowers it, and a start also goes by the time that the registry has counted since the last report. What remains is an outage of both, after which both clocks are slow: nothing has then measured that outage.
