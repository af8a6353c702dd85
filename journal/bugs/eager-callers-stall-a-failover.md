# Callers that do not back off slow a mass failover (partly open)

**Found by.** The outside review of `90fe847`, in the simulator.

**How it showed.** One node of three is killed, and both survivors are sent an append to each of 20,000 streams four times a second. Real nodes with a core between them served every stream again in 8 s.
When they shared that core with their callers and three busy loops, half of the streams still waited after 45 s. For up to 8 s no further stream served, and 67,000 elections failed.

**Cause.** The port let 1 MiB of requests, or some 3,500, wait for a loop however slow that loop was. A peer's message waited behind them at every pass, and an election takes about a dozen passes. So it was given up after 1.2 s, and its work was lost.

**Fix.** The port halves that limit, down to 64 KiB, whenever input has taken over 50 ms to pass the loops, and raises it again while they are prompt (`Intake`). Requests that the port itself refuses now count against it too. The peers' limit is fixed, as before.
In the same run every stream served after 28 s, appends were acknowledged in every second but the first, and 1,000 elections failed. Each figure is from one run.

**Tests.** `IntakeTest`, whose first test fails without the fix, and `MassFailoverTest`. Its second test puts the real `Intake` in front of simulated nodes that are 25 times slower than usual.
With the fix all streams serve after 9 s, and no election fails after the first two. Without it, 2,684 still wait after a minute, and 187,000 elections have failed.

**Cost.** On a node whose loops are late, requests wait in their sockets and not in its queue, and batches are smaller. No message or format changed.

**Attempts that failed.** Giving an election six ping round trips, instead of a fixed 1.2 s, removed most failed elections on real nodes but did not shorten the stall.
Giving the simulator's input a bound, while its callers still queued without one, left every request too old to serve.

## What was left open, and what it turned out to be

28 s is far longer than a failover should take, and the review's own test still failed: 19,017 streams took no append in 15 s. The guess was that too many elections ran at once. **That guess was wrong for both.**

**The simulator's stall was the simulator's.** It reads all of a node's input from one queue, at 55,000 tasks a second, and the test put 160,000 a second there. The peers' frames waited behind them for ever, whatever the node did.
A real node reads peers and clients from different sockets. `ElectionQueueTest` has the same streams, seed, callers and 15 s, and its callers' unread requests queue apart from the peers' frames (`Door.apartFromPeers`).
With only that change, the old code serves every stream in 1.5 s. So that test proves no fix, and no product could pass the original, `MassFailoverIssues`, whose queue lay ahead of all product code. It was deleted, after someone else had checked that `ElectionQueueTest` is as strict.

**The real nodes were short of processor time, and did not stall.** `bench stampede` repeats that run. No election failed, each stream was won exactly once, and the time is in proportion to the survivors' share of a core:
8.4 s on a quarter, and 26.9 s on a twelfth. Both come to about 2.2 s of processor time on each survivor, which had just started and was still compiling.
How much of that time the eager callers cause is open: no run was made with callers that back off.

**Elections are now bounded all the same** (`ElectionQueue`), because without a bound there is no queue, and so no order in which appends could go first.
A loop runs 512 at once. Streams with an append go first, and reads and tails may fill only half of the room. An election counts for 500 ms at most, so that streams which cannot elect do not block the others.

| one run each | no bound | bound |
|---|---|---|
| Elections won before an append is answered that was sent behind 3,999 reads of other streams (simulator) | 4,000 | 513 |
| `bench stampede --slowdown 12`: seconds until every stream serves | 26.9 | 26.8 |
| The same: candidates that the other survivor deposed | 1,846 | 1,255 |
| The same callers in the simulator, which charges nothing for the size of a batch: seconds | 1.5 | 2.75 |

So the bound buys priority, and no throughput. It caps a loop at 512 elections in the time that one takes.

**Not chosen.** Refusing the callers beyond the bound at once is simpler, but the Java client then pauses and draws on its retry budget, which would add to the first append after every large failover. It was not built.

**A fault in the first version.** A stream whose read waited ahead of an append was given an append's turn. The read was then judged by the readers' bound and queued again, and the append promoted it again, without end.
Two nodes ran out of memory in the first run of `bench storm`. All calls of a stream now share its turn, and `ElectionQueueTest` has that order of calls.
