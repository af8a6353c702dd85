# Full size, to the end

**The questions.** Do the limits hold for `hearthline.json` on 140 + 20 machines? Does one command take all 38 million streams to factor 3 in 15 minutes under that load? Is a lost machine repaired in two minutes among 160? Does a node cost more among 1,000?

No smaller cluster answers them: [the rehearsal](rehearsal.md) had a tenth of the registry's records and moves, and so few nodes that each was a peer of nearly all.

## The run

`workloads/hearthline-finish.json` at `151f17f8`, once, through `bin/many-machines`. Its first 600 s are `hearthline.json`. There were 227 virtual machines of four cores: 3 for the registry, 140 + 20 nodes with one loop each, and 64 runners.
Disks were capped at 125 MiB/s, and caches were dropped. Packets pass through a tunnel that uses the machines' own cores, and the machines differ by up to twice in speed. Loading took under five minutes.
We replaced no machine beforehand, since [screening had predicted nothing](rehearsal.md#outside-the-node-is-one-round-trip). Times are in ms. [The report](runs/machines/13-full-size-to-the-end.html) and [its summary](runs/machines/13-full-size-to-the-end.txt) have the rest.

**Every check held**, over 477 million events read back and 6 million subscriptions. **The limits on latency were missed**, 53 of 109. With so much stolen time and lag, the run settles no comparison.

| phase | s | append p50 | p99 | p99.9 | slowest | failed | stolen from the median machine | the latest runner's lag p99 |
|---|---|---|---|---|---|---|---|---|
| before | 120 | 9.5 | 93 | 561 | | 10,961 | 8.4% | 59 |
| the wave of 5 million | 196.5 | 9.9 | 106 | 700 | | 18,657 | 7.7% | 264 |
| after it (B) | 120 | 8.4 | 84 | 264 | 1,393 | 0 | 6.4% | 146 |
| the other 33 million, which took 665 s of the phase | 900 | 9.2 | 82 | 234 | 1,360 | 0 | 6.2% | 55 |
| a node is killed and started | 60 | 8.0 | 80 | 194 | 598 | 0 | 5.5% | 94 |
| its power is cut for 15 s | 60 | 8.0 | 62 | 154 | 1,819 | 0 | 5.5% | 41 |
| the registry's leader is killed | 40 | 7.7 | 52 | 157 | 856 | 0 | 4.4% | 29 |
| another machine is destroyed | 200 | 8.5 | 80 | 334 | 1,499 | 0 | 6.9% | 85 |

Another 1,104 appends failed in the first 20 s of the warm-up, as 6 million tails opened on cold caches.
[The earlier full-size run](separate-machines.md), on two-core nodes, took 445 s at a p99 of 532, and 303,000 operations failed.

## What set the p99

| p99 | in the first wave | after it | in the second |
|---|---|---|---|
| the median runner's appends | 66 | 50 | 59 |
| the median runner's lag | 3.5 | 3.2 | 3.9 |
| a bare TCP round trip from runners to nodes | 28 | 33 | 32 |
| inside the nodes, all together | 36 | 25 | 27 |

A bare round trip alone had a p99 above the limit for an append. Eight servers' machines lost a fifth or more of their time in the first wave. One lost 59%, and had a p99 of a second inside its node, where the median node had 15.
The wave added about a quarter to the p99, which is what the relative limit allows, and it missed that by 1.5 ms. **That is no proof that 20 ms would hold on quiet machines.** Only one machine [has shown it](../docs/performance.md).

**The failures were refusals on starved machines, while streams had one copy.** About 29,000 were appends to one hot stream, whose owner lost 57% of its time from second 170 to 195, and served 4,520 of 5,400 appends a second. None failed after second 280.

## Deliveries

**The limit of 2 s was missed in three ways.**

- When the node returned from its power cut, 766 deliveries took up to 5.9 s. That was [a fault of ours](bugs/tails-handed-back-at-once.md), since fixed. One runner saw 5.0 s after the earlier restart.
- Two runners of hot streams fell behind by up to 29 s in the second wave, and 16 s after the machine's loss. Their own machines were starved then: a bare round trip from them had a p50 of 17 to 20, and from the others 2 to 7.
- Single runners saw 3.7 to 6.2 s, for a few seconds each, once in the second wave and three times around the repair. We did not find the cause.

## The waves and the repair

The first wave had done 96% after 119 s. The rest were moves onto the 20 new nodes. The second had done 99% after 540 s, at about 63,000 streams a second, [which the registry set](registry-backlog.md).
The destroyed machine had 789,266 replicas. They were all back between 108 and 118 s after the grace period, unaided, against a limit of 120.

## 1,000 nodes

`workloads/many-nodes.json` then ran on the same machines: 980 nodes, seven on each of 140, and 20 that join, with 4 million streams and 50,000 appends a second from 16 runners.
We started it before we had merged the first run's reports, and so without knowing of its failed appends. **It did not pass, and it has no verdict.**

- **The wave did not end.** It moved 2.5 million streams in 295 s, and we cancelled it. In its first minute it moved under 150,000, with 400,000 moves open.
- **Our layout was at fault in part.** To save machines we put the 20 new nodes on two, and all 980 sent to them. They were often reported down, and took 6,331 of their 80,000 streams.
- **One machine was lost unplanned**, at second 225, with 19,152 streams that still had one copy. So we destroyed none, and killed another's seven nodes for 15 s. Two of those then waited 55 s for their witnesses.
- **26,753 operations failed**, all but 522 in the phase that followed those two faults.
- **The machines' time ran out during the read-back**, so the runners wrote no reports. Their logs show no broken check until then.

The median of the runners' five-second p99s was 62 before the wave and 136 in it, with 4.3% stolen. Their lag is not known.

| the median node, between the loading and the run | among 140 | among 980 |
|---|---|---|
| connections that it has accepted | 8 | 6 |
| resident memory, MB | 854 | 538 |
| share of a core | 10% | 4.9% |

These are no higher, but a node among 980 had a sixty-sixth of the streams and a seventh of the heap, and both were still settling. Under load a node had 271 connections among 160, of which 256 were clients', and 107 among 1,000, where clients could open up to 128.
The metric does not tell peers from clients, so **the number of peers at 1,000 is not known**. Our planned measurement at rest among 160 overlapped the read-back, and is void.
