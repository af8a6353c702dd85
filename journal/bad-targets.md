# Targets that are up but of no use

**Problem.** The registry replaced only targets that had stopped sending heartbeats. Reading the code showed four ways for a
live one to block a wave for good: the owner alone cannot reach it; it answers but takes less than a hot stream grows; it is too
slow for the joint ballot; or it fills up in mid-copy. A move that failed was also planned again every 300 ms, at two registry
writes a time.

**Options.** These were reasoned, not measured.

| who remembers a bad target | why not, or why |
|---|---|
| the stream's record | Each of a million streams would have to fail once, ten seconds a time. |
| the registry, for the whole cluster | One node with a bad link or disk could have all its peers shunned by everybody. |
| the node that saw it, which names it when it asks for work (chosen) | Needs no stored state, and is only a preference: a slow node is still better than none. |

A sync node is judged not to keep up when the gap has reached no new low for 15 s, counted only once it holds all that there was
when its copy began. Before that the pacer sets its speed, and the gap of a hot stream grows although the copy will end.
A stall under the joint ballot can be anyone's fault, so the sync nodes are blamed only for the third failure in a row.

`BadTargetsTest` has a scenario for each of the first three and for the back-off, and `ObstaclesTest` has the fourth.

**Not covered.** A target that is slow but does finish is kept, however long that takes.
