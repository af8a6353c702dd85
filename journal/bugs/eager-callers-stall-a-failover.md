# Callers that do not back off slow a mass failover (partly open)

**Found by.** The outside review of `90fe847`, in the simulator.

**How it showed.** One node of three is killed, and both survivors are sent an append to each of 20,000 streams four times a second. Real nodes with a core between them served every stream again in 8 s.
When they shared that core with their callers and three busy loops, half of the streams still waited after 45 s. For up to 8 s no further stream served, and 67,000 elections failed.

**Cause.** The port let 1 MiB of requests, or some 3,500, wait for a loop however slow that loop was. A peer's message waited behind them at every pass, and an election takes about a dozen passes. So it was given up after 1.2 s, and its work was lost.

**Fix.** The port halves that limit, down to 64 KiB, whenever input has taken over 50 ms to pass the loops, and raises it again while they are prompt (`Intake`). Requests that the port itself refuses now count against it too. The peers' limit is fixed, as before.
In the same run every stream served after 28 s, appends were acknowledged in every second but the first, and 1,000 elections failed. Each figure is from one run.

**Tests.** `IntakeTest`, whose first test fails without the fix, and `MassFailoverTest`. Its second test puts the real `Intake` in front of simulated nodes that are 25 times slower than usual.
With the fix all streams serve after 9 s, and no election fails after the first two. Without it, 2,684 still wait after a minute, and 187,000 elections have failed.

**What is open.** 28 s is far longer than a failover should take, and the review's own test still fails: 19,017 streams take no append in 15 s. It is kept as `MassFailoverIssues`, which is expected to fail.
The fix is in the real port, which that test does not pass through. It opens a connection for each request. In the simulator that costs the node's one input thread two tasks, of which it runs 55,000 a second, and the test offers 80,000 requests a second.
That queue has no bound and also carries the peers' frames, so it grows for ever, whatever the node does. A real port stops reading, and gives peers an intake of their own. The first test of `MassFailoverTest` has the same streams, seed and 15 s.
Its callers keep each port as full as a real one can be, so no number of them could do more. It also requires that no election fails. It passes without the fix, since the simulator has neither the port nor a slow processor.

**Cost.** On a node whose loops are late, requests wait in their sockets and not in its queue, and batches are smaller. No message or format changed.

**Attempts that failed.** Giving an election six ping round trips, instead of a fixed 1.2 s, removed most failed elections on real nodes but did not shorten the stall.
Giving the simulator's input a bound, while its callers still queued without one, left every request too old to serve.
