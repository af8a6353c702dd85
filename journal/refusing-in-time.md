# Refusing in time, and only then

## Four seeds on slow disks

Seeds 800119, 802302, 804243 and 806160 [failed the drill](check-after-the-losses.md) in which a wave runs on disks that are only slow. There were two causes, and a missing witness was neither.

**A retry waited for the whole log** (800119, 806160). A leader that found a retry's ids in its log, uncommitted, answered it once the log was committed up to its end at that moment. A node keeps a call for 1.5 s.
Where a commit took longer, and appends kept coming, each retry waited for a later end and timed out. One append was committed after 4 s, and its client was still told "unknown" after 20.
We first blamed the refusals for want of a witness, which fill the trace. The client had retried all of those. A retry is now answered when its own events are committed.

The traces also show moves that were aborted and planned again every 2.5 s, so that one stream committed nothing for 12 s. That was not changed.

**A few large appends looked like overload** (802302, 804243). An append of 450 KB takes a whole least window for a second. The client spared a queue only if it fitted in one window by weight, so ten small appends a second behind two large ones were refused.
A queue of up to 64 calls is now never overload, whatever they weigh. In 36 hand-made cases with two to four large appends, five had refusals before, and none has now.

`SlowFlushesTest` has a scenario for each, and both fail without their fix.

## One rule in the client

The client had four rules: a standing queue of appends, one of reads that could stand for 10 s, half the deadline for any waiting call, and the last second before the deadline.
It now estimates the wait of a new call, from how long the oldest took to get past those ahead of it, and refuses the new one as it arrives if that is longer than it may wait.

| option | why not |
|---|---|
| Only the deadline | At twice the ceiling every served append takes nearly its whole deadline. [The first design](client-overload.md) had a median of 12.8 s. |
| No excuses for failovers | A survivor's pace in its first second says nothing of the next. The estimate would refuse the backlog of every large failover. |
| Refusing only on arrival, and serving the whole queue | After a failover's 5 s, the queue takes as long again to drain, and all new calls are refused meanwhile. |
| Refusing the whole queue when overload shows, as before | Those calls have waited for up to 0.5 s, and they were the p99 of refusals. |
| **The estimate, with a shorter limit for impatient appends** | Overload shows after 0.7 s and not 1 s at twice the ceiling, and later than before at a mild excess. Calls that are too old for a prompt refusal are served. |

Reads now wait until their deadline. With a scripted node that serves 3,000 reads a second, 10,000 a second for 12 s are all answered, where a part was refused after 10 s.

## Crowds

In runs by others, hot streams with racing writers lost their quorum, and streams with no faulted node then had an append p99 of 11 s.
All new calls for a node shared one queue and one room in its window. A call that waits for a quorum keeps its room for a second, so under the least window a hot stream lets 32 calls a second through, its own and everybody else's.
A failover excuses that queue for 5 s. Among retries, each call earned its stream a turn, so a hot stream's newest calls buried any other that had stumbled once.

| option | why not |
|---|---|
| A queue for each stream, served in turn | It costs a map lookup for every call on the calm path, and overload would have to be judged for each stream. |
| Less room for each call that waits | A slow disk looks the same, and needs that room. |
| **A second queue, to which a crowd moves once the first backs up** | It costs nothing until then. The same rule sets apart one token's calls in a node's own client. |

A stream now has one place among the retries, however many calls it has there.

`CrowdsTest` has a scripted node with the least window, and 20 other calls a second. Beside a stuck hot stream, those were refused or went unanswered. All are now served, the slowest within 1.5 s, since the first stuck calls keep their room for a second.

A node's own bound on open calls was shared too, so a caller that heeded no window had everybody refused. A token or address that has no more than a sixteenth of that bound open may now go a quarter beyond it (`FloodingCallerTest`). The bounds on bytes are still shared.

## Racers after an outage

Our own workload had five nodes on four shared cores, two hot streams with races of eight writers, a cut of their owner during their move, and then a kill of three nodes for 12 s. The client counted over 100,000 refusals as the nodes returned.
A trace of the slow calls showed "too many reads are waiting for this node's disk", also for other streams. Every racer that had waited out the outage expected the same position. It had been sealed by then, so each read it from the disk to learn whether it was its own retry, and reserved a megabyte for that.

A leader now remembers the ids at the last 16 sealed positions that were lost, and racers that come during the first read wait for it (`RaceWinners`). Only an append whose id matches reads again. In `FloodingCallerTest` most of 4,000 racers were refused, and now none is.

## A burst of reads as all tails reconnect

Four nodes and the load shared four cores. 30,000 tails reconnected in a wave, with 19,000 reads a second for 10 s, which is more than those cores serve. Before, 78,666 reads failed, and now 2 reads and 1 append did, but reads waited for up to 19 s.
The slowest delivery took 9.4 s before and 11.8 s after, of which the tails were away for 5. The load generator lagged by seconds in both runs, so they show only the counts. Tails still have no priority over reads, and the longer backlog of reads slows them.

## The drill again

4,000 seeds of the drill on slow disks alone, each on a new cluster, all passed. Before the fixes, seed 549 of those failed.

Seed 622826 of the whole simulator then failed the drill in a third way. The window for a slow disk may fall below 32 on a node with many connections, and idle ones counted too. A few hundred of those left a light writer a window of a few appends, so its queue really grew.
The floor now goes by the connections that have lately had an append open.

## Measured afterwards

**`bench storm --strict --seconds 16` passed** in one run on a quiet 32-core machine. The slowest append of a stream with no faulted node took 1.3 s, after the kill.

**`bench overload --ceiling 150000 --seconds 21` misses, and by more than before this rule**, when a refusal's p99 was 549 ms. In a traced run, refusals in the steady overload took at most 200 ms. The late ones all came in its first two seconds, with waits that fit the 1.5 s for which a recent stall excuses a queue. Nodes of one core stall while they compile.
Calls that are too old for a prompt refusal are now kept for a second, and not 0.6. With 2 s, four tests had calls that took over 2 s or had not ended.

| three alternate runs, in ms | 9e514660 | 1a843cfc, which also has quicker takeovers |
|---|---|---|
| A refusal's p99 | 1,368; 2,753; 1,573 | 1,057; 1,028; 1,417 |
| The p99 of those served | 1,155; 877; 1,319 | 1,073; 1,065; 1,229 |
| The load's lag p99 | 5.1; 17.7; 6.4 | 3.4; 3.3; 4.1 |

[A variant](variants/no-excuse-at-a-higher-pace.patch) lets no stall excuse a queue that grows while calls leave it faster than they did when it was calm. The client's tests pass with it. It was not timed, and so was left out.

[A second variant](variants/no-excuse-in-a-surge.patch) withdraws that excuse while the client is given half as many appends again as in its last five seconds. With a scripted node, the slowest refusal fell from 1,501 ms to under 250. It was left out too, for three reasons.
After a stall of the client's own machine, the appends that catch up look like a surge, just when the excuse is needed. Two ticks in one millisecond would divide by zero. And no timing shows a gain: of four runs on ten cores of a crowded machine, three collapsed under its other load. The fourth had the variant, and a refusal's p99 was still 1,229 ms, with the load's lag p99 at 5.0. So that excuse may not be the only cause.

**The racers' workload** is now `workloads/racers-after-an-outage.json`, written again from its description. Before the changes above, the slowest append of a stream with no faulted node had taken 8.0 s, and then 3.9 and 10.1. It now took 2.7 s on 16 cores, 3.9 s on eight, and 25.6 s on four, where 8,268 operations failed.
On eight cores the sampled calls that began after the return took at most 2 s. The returned nodes were cold, their loops were 30 to 90 ms late, and they cut the window to 32 while some 50,000 calls of the hot streams drained. The surviving nodes were a third busy. So the processors of the returned nodes stand in the way, and we found no queue to remove.

**The nodes' bounds were not merged into one rule.** Each guards another resource: memory, open calls, elections, loads and the registry.
