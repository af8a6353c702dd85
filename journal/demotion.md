# Demoting a slow machine

**Problem.** On separate machines the p99 was set by the few whose hosts stole their time, at factor 3 as much as at factor 1. A late follower costs nothing, but a late leader delays every append twice. [The first rule](jittery-leaders.md) moved only hot streams. A prototype that was told the slow node showed that handing over is not enough: the p99 fell from 11 ms to 6.8, and to 2.6 only when clients went to the next member first.

**Detection.** The measure is the old one, the share of a loop's timers that are 4 ms late. A node that is stopped for a quarter of the time, 8 ms at once, has an eighth late.

| choice | why |
|---|---|
| Its memory is 10 s, and was 20 | The target allows 20 s for finding the node and moving its streams. |
| The node's median loop counts | A hot stream would make one loop late on any machine, and would then be passed round for ever. |
| The bar is three times the peers' median, plus 2%, and at least 5% | Loops that are all 3% late differ by about 1% by chance. A seeded test runs 45 node-hours of even slowness with no demotion. |
| A stay lasts a minute, and a relapse doubles it | A node may be calm only because it leads nothing. |
| Two members of a quorum may both be demoted | The third then needs only the quicker of two late followers, which is better than a late leader. With no fit member, nothing moves. |
| It is no kind of `Fitness` | That steers placement, readiness and the pace of waves. A wave is the only cure at factor 1, so it must not slow down. |

**Streams go before they are asked for.** Hearthline's node has 13,600 active streams and 1,560 appends a second. If each went at its next append, some 3% of the cluster's appends would wait for an election for minutes, by estimate, and the p99 would be that of an election. So the node walks its rows, and hands over those that still have recent ids, at 2,000 streams and tails a second for each loop.

**Clients.** The flag rides in the window, in the place of the id that a window does not use, so that released clients read past it. A client does not know the factor of a stream at its home. At factor 1 each detour would cost a hop and a lookup in the registry. So it remembers the streams that were sent back, and once most are, it tries only one call in sixteen. A detour does not insist, so the member's own verdict decides.

**The switch.** `no-demotion=true` in a node's fault file ends its demotion at once, and removing the line brings it back. It is there to time one cluster with and without.

**Measured.** `bench slow-node --seconds 15` ran once in each form on a quiet 32-core machine, at 0e580b54: ten nodes, 136,000 streams, 43,000 tails and 15,600 appends a second. Times are append p99s in ms. At most 0.6% was stolen, and the load's lag p99 was at most 1.3. In each run exactly the stopped nodes were demoted, and none while the cluster was calm.

| | calm | the first 20 s of the stops | afterwards |
|---|---|---|---|
| One slow node | 4.2 | 6.9 | 4.8, which is 1.14 times calm |
| It changes after 35 s (the worse turn) | 3.8 | 7.7 | 4.5, which is 1.19 times |
| Three neighbours are slow | 4.0 | 10.5 | 7.1, which is 1.8 times |

The build without demotion was not timed in turn with these. The middle column stands in for it, and understates it, since demotion begins within that time. Three neighbours leave some quorums with two slow members, one of which each commit must wait for. The early handover of rows was not timed by itself.

On shared cores, appends through a sound node's HTTP port were counted at a stopped node of three. It served 25% of them with the switch off and 5 to 6% with it on, and redirected none of those. That rest fits the streams that had been created too late for the wave, and so had one copy.
