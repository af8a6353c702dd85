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

## A disk of which only some flushes are slow

A short stream's move needs one flush of its target. With flushes of 95 to 380 ms, half of the seeds of `BadTargetsTest` met a quick one and promoted the node. It had been idle, and so did not know that it was slow.

| option | why not, or why |
|---|---|
| A lower limit for the joint ballot | Every stall of 100 ms would abort hundreds of moves, and three in a row would blame a sound node. |
| Idle nodes probe their disks | The node would still need a second and a half to judge, and idle nodes would never stop flushing. |
| **Probation** | A new member that answers 80 ms late is not promoted until it has been prompt for half a second. Meanwhile it takes the stream's appends, and so finds out whether it is slow. A passing stall aborts nothing. |

The scenario failed under 14 of 30 seeds, and now under none. A stream that has been turned back three times is put on probation no more: on a starved machine, one whose targets were fixed had been turned back four times. Only a stream that is being appended to gives such evidence, but a wave of many idle streams keeps its targets busy, and placement passes over a node that says it is slow.

**Not covered.** A long copy, or a repair, keeps a target that is slow but does finish. So does an idle stream that moves before its target has noticed.
