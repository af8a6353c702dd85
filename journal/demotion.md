# Demoting a slow machine

**Problem.** On separate machines the p99 was set by the few whose hosts stole their time, at factor 3 as much as at factor 1. A late follower costs nothing, but a late leader delays every append twice. [The first rule](jittery-leaders.md) moved only hot streams. A prototype that was told the slow node showed that handing over is not enough: the p99 fell from 11 ms to 6.8, and to 2.6 only when clients went to the next member first.

**Detection.** The measure is the old one, the share of a loop's timers that are 4 ms late. A node that is stopped for a quarter of the time, 8 ms at once, has an eighth late.

| choice | why |
|---|---|
| Its memory is 10 s, and was 20 | The target allows 20 s for finding the node and moving its streams. |
| The node's median loop counts | A hot stream would make one loop late on any machine, and would then be passed round for ever. |
| The bar is three times [the third latest peer](#at-full-size), plus 2%, and at least 5% | Loops that are all 3% late differ by about 1% by chance. A seeded test runs 45 node-hours of even slowness with no demotion. |
| A stay lasts a minute, and a relapse doubles it | A node may be calm only because it leads nothing. |
| Two members of a quorum may both be demoted | The third then needs only the quicker of two late followers, which is better than a late leader. With no fit member, nothing moves. |
| It is no kind of `Fitness` | That steers placement, readiness and the pace of waves. A wave is the only cure at factor 1, so it must not slow down. |

**Streams go before they are asked for.** Hearthline's node has 13,600 active streams and 1,560 appends a second. If each went at its next append, some 3% of the cluster's appends would wait for an election for minutes, by estimate, and the p99 would be that of an election. So the node walks its rows, and hands over those that still have recent ids, at 2,000 streams and tails a second for each loop.

**Clients.** The flag rides in the window, in the place of the id that a window does not use, so that released clients read past it. A client does not know the factor of a stream at its home. At factor 1 each detour would cost a hop and a lookup in the registry. So it remembers the streams that were sent back, and once a fifth are, it tries only one call in sixteen. A detour does not insist, so the member's own verdict decides.

**The switch.** `no-demotion=true` in a node's fault file ends its demotion at once, and removing the line brings it back. It is there to time one cluster with and without.

**Measured.** `bench slow-node --seconds 15` ran once in each form on a quiet 32-core machine, at 0e580b54: ten nodes, 136,000 streams, 43,000 tails and 15,600 appends a second. Times are append p99s in ms. At most 0.6% was stolen, and the load's lag p99 was at most 1.3. In each run exactly the stopped nodes were demoted, and none while the cluster was calm.

| | calm | the first 20 s of the stops | afterwards |
|---|---|---|---|
| One slow node | 4.2 | 6.9 | 4.8, which is 1.14 times calm |
| It changes after 35 s (the worse turn) | 3.8 | 7.7 | 4.5, which is 1.19 times |
| Three neighbours are slow | 4.0 | 10.5 | 7.1, which is 1.8 times |

The build without demotion was not timed in turn with these. The middle column stands in for it, and understates it, since demotion begins within that time. Three neighbours leave some quorums with two slow members, one of which each commit must wait for. The early handover of rows was not timed by itself.

On shared cores, appends through a sound node's HTTP port were counted at a stopped node of three. It served 25% of them with the switch off and 5 to 6% with it on, and redirected none of those. That rest fits the streams that had been created too late for the wave, and so had one copy.

## At full size

**Problem.** The bar was first three times the peers' median. On [160 noisy machines](where-the-time-goes.md) that demoted 50 nodes while streams had one copy, and then more and more, up to 123. There were 10,000 to 15,000 handovers and 60,000 to 170,000 redirects a second for as long as the run lasted. The nodes that were left led up to 3,900 appends a second where 1,560 is even.

All our trials had had calm peers. There a third of the machines were disturbed at any time, and which ones changed: a node's jitter had a correlation of 0.5 with its own of 40 s before. And the rule fed itself. A demoted node grows calm and lowers its peers' bars, while its streams make them later. One node with 5% stolen went from 3% of its timers late to 35% once it led its neighbours' streams. Relapses then doubled the stays.

We replayed the nodes' recorded jitter of seconds 30 to 330, when it did not yet depend much on demotion, among twelve random peers each. The worst are those with over 40% of their timers late, which were 8% of the nodes.

| the bar | demotions a second | % demoted: mean; most | % of the worst that were demoted |
|---|---|---|---|
| Three times the median | 0.53 | 37; 46 | 97 |
| That, with demoted peers counted as the latest | 0.45 | 33; 40 | 95 |
| Three times the upper quartile | 0.36 | 22; 30 | 91 |
| Twice the third latest, with the demoted as the latest | 0.27 | 18; 22 | 83 |
| **Three times that** | **0.21** | **13; 21** | **73** |
| Twice the second latest, likewise | 0.19 | 12; 16 | 70 |

The last would not demote three slow neighbours. The chosen rule needs no count of its own: with three demoted peers a node cannot stand out. Its price is that four slow nodes in ten are now all left as they are.

**Detours were the other cost.** A client went round a demoted node for as long as under half of its detours were wasted on streams with one copy. In the middle of a wave that is so for minutes, and each such detour costs a redirect and a lookup at the registry's leader, which was the wave's bottleneck. The bound is now a fifth.

**A wrong guess.** We first suspected stale readings, since pongs carry them. But a peer in use is pinged every 150 ms.

## On and off, on separate machines

**The question.** Does demotion lower the p99 at factor 3 on machines whose hosts steal their time, and does the new rule stay calm there? One machine has no such hosts. Twenty nodes are the fewest among which a node has its usual dozen peers and others besides.

Twenty four-core nodes had Hearthline's rates at factor 3, with short histories and no hot stream. Demotion was switched every 50 s, and the last 25 s of each turn count. In every turn some node lost over a third of its time. Every check held. Times are in ms.

| turn | 1, off | 2, on | off | 3, on | off | 4, on | off | 5, on | off |
|---|---|---|---|---|---|---|---|---|---|
| append p50 | 18 | 18 | 19 | 18 | 17 | 18 | 13 | 14 | 15 |
| **append p99** | 132 | **98** | 116 | **110** | 179 | **109** | 193 | **144** | 264 |
| that of the runners that kept up | 99 | 77 | 80 | 70 | 139 | 99 | 190 | 146 | 253 |
| a bare round trip's p99 | 61 | 44 | 58 | 62 | 60 | 36 | 48 | 47 | 54 |
| % stolen from the median node; the worst | 9; 47 | 10; 37 | 15; 54 | 13; 60 | 15; 57 | 16; 48 | 11; 61 | 6; 67 | 8; 63 |
| the latest runner's lag p99 | 40 | 26 | 32 | 33 | 40 | 14 | 21 | 19 | 20 |
| nodes demoted | | 3 | | 2 | | 1 | | 2 | |

**It lowers the p99 by about a third, and not by the half that we aimed at.** Each turn with it was better than the turns on either side, by 5 to 45%. Two bare round trips are most of what is left. With so much stolen, no target counts as met. The new rule kept to three nodes in twenty.

**The first turn with demotion is left out, because it failed, with no node demoted.** One node became slow in second 24 and stayed so until 110. Its clients insisted on its members, whose pre-votes were denied 12,000 times a second. Answering those kept it slow, and made them too busy to relieve it. 48,700 operations failed in that turn. It is the same storm as at full size.

A short run of the same cluster at `dad6eb67`, after slow leaders had learnt to yield, failed no operation. Its p99 was 74 when calm, 299 in the first 10 s after we starved one node, and 85 from then on. It does not show that the storm is gone, because that node had been demoted already.
