# Statuses that an operator can act on

**Problem.** `safe-to-restart`, "proven", "healthy" and "0 waiting" were all derived from two facts in the registry: whether a node had sent
a heartbeat in the last five seconds, and whether its bulk comparison had ended. An outside check showed what that costs. With 20,000 streams at factor 3,
stopping a node that was "Safe" froze 95% of them. Replacing its disk instead, after a peer had come back slightly old, lost 19,000 acknowledged events
while the status said "0 lost". Fault-run seeds 63 and 22 had already failed on the same flags, and we had filed them as two problems of timing.

Nothing had noticed because nothing acted on a status. The simulator and the fault runs waited until the cluster was at rest before they did anything more.

## What a node reports

The comparison only *finds* the replicas that differ. Each then needs a round of its own, and those are paced. The options for knowing when they are done
were reasoned, and only the last was built.

| option | why not |
|---|---|
| Ask every replica when the operator asks | 800,000 questions for each node, and it gives nothing for the passive statuses. |
| Keep a counter in memory, raised at each doubt and lowered at each proof | Doubts outlive a clean restart on disk, so the counter needs a scan before the node serves, or a protocol between that scan and live proofs. |
| Count by quorum in the heartbeat | It is the most precise, but a count under a stream's old quorum is wrong after a move, and its size has no bound. |
| **Count in the sweep that already visits unsettled replicas, and report peers** | Chosen. |

After a comparison has ended, doubts only go away. So a sweep that began after that, and after the doubts were sealed, gives an upper bound that stays one.
The same sweep sees which members lag. The report (`NodeHealth`) names peers and not streams, so it is a few bytes, and an idle healthy node sweeps an empty index.
The price is that "waiting" is an upper bound while a node is unproven. `stream list --waiting` asks the replicas, and is exact.

## Freshness

A node that was killed a second ago is still "up". Shortening the five seconds would only shrink the window, and would take slow nodes for dead.
The check now works like a read index: a registry command starts a probe, each peer of the node pings its own peers, and only reports on that probe count.
That also finds a broken link between two idle nodes, which ping nobody. The command takes about a second instead of a few milliseconds.
We considered having every node ping its peers all the time, and kept idle nodes silent instead. So the passive statuses do not know of a link that nothing uses.

The verdict is conservative on purpose. It wants *every* other member ready, and judges a member as a whole node. A leader cannot tell which members lag while one of them
is down, and an operator can act on "n2 is catching up" more easily than on a count.

## Backlog

**Wrong guess.** The first version read the histogram of append latencies that heartbeats already carry. Its own test failed: a node whose disk was slow from the start
answered nothing for two seconds, so the histogram was empty and the node looked quiet. `SlowCalls` counts requests that are still open instead. A node is backlogged until four
heartbeats in a row were on time and saw at most 1% of requests stay open through a quarter of a second. That applies at any time, and not only after a restart, and the warm-up counts too.

## What the simulator's operator found

`Maintenance` carries out a procedure at the first instant that the status allows, and `Statuses` holds the status against what the replicas then do. In its first 14,000 seeds it found four faults
that no report had named. None gave a wrong answer, and each froze streams or a status for as long as another fault lasted.

| seeds | fault | fix |
|---|---|---|
| 4 of 5,000 | A move whose only source was damaged never ended. A sync node that crashed meanwhile could never be proven, which would have blocked every restart near it. | The move aborts, and says why. |
| 1 of 5,000 | A leader handed a stream back, again and again, to a preferred leader that could reach nobody else. | An heir without a majority declines. |
| 2 of 7,000 | The pre-vote counted heads, and the election counts only members whose witnesses take part. A candidate that could never win kept the one that could from standing. | The pre-vote counts as the election does. |
| 1 of 6,000 | The same for a sitting leader, which resumed its useless ballot at each request. | It hands the stream over. |

One more seed failed on the checker. After an excused rollback of a stream's only copy, it demanded that a truncation be in force as soon as the registry had it, though nobody had been answered yet.
It now goes by the truncations that were answered, as P8 does. Two seeds in 11,000 failed because the check of "waiting" counted its six seconds from a kill, while an earlier fault
delivered the dead node's last heartbeat two seconds after it. No failure detector can tell such a heartbeat from a fresh one, so the check now counts from its arrival.
