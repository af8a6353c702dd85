# Where the time goes at full size

**The questions.** How far is the main job, at its full size, from the least time that its machines could need? Are they busy, do they wait, or does a tail set the time? What do they wait for?

No smaller cluster answers them. A twentieth has the same load on each node, but a twentieth of the registry's work, and too few machines to have a tail. It serves only as a rehearsal, since today's code has never run on separate machines.

## The first run

`hearthline-finish.json` ran once through `bin/many-machines`, at `f289879d` with counters added, and with phases of 60, 40, 180, 30, 540 and 150 s. `bin/where-time-goes` made the table's middle part from the machines' logs.
There were 227 virtual machines of four cores: 3 for the registry, 140 + 20 nodes with one loop each, and 64 runners. Disks were capped at 125 MiB/s, and caches were dropped. Packets pass through a tunnel that uses the machines' own cores.
The rehearsal on 7 + 3 nodes had failed no check and no operation, and had ended its wave in 118 s.

**The hosts were the worst that we have met**, so no latency here settles anything. They stole 13 to 15% from the median machine and about 60% from the worst, twice as much as in [the last run](full-size.md). We went on, since durations and waits still count, and since it is a hard case.

**The run failed.** No event was found lost, forked or out of order, but the reading back was cut short, because 20,761 streams took no append for half a minute. [The summary](runs/machines/14-full-size-on-noisy-hosts.txt) and [the plots](runs/machines/14-full-size-on-noisy-hosts.html) have the rest.

At second 310 we started `wave start --all`, as planned, although the first wave had only done 98%. It was plainly not going to end in time, so at 495 we gave it `--finish-in 6m`, and at 770 we cancelled it, with 18.8 million streams at factor 3. At 860 one of the new nodes lost its power.

| | no wave | the 5 million | the other 33 million | those, hurried | the repair |
|---|---|---|---|---|---|
| **s that it took** | | **over 210** | **about 1,200, at its pace** | about 900, at its pace | **46**, and 87 for one stream |
| **s that the disks need, which is the limit** | | **16** | **46** | | **16** |
| s that the registry needs, at its best rate in this run | | 100 | 670 | | 3 |
| s that were measured | 40 | 210 | 185 | 275 | 80 |
| moves; GB copied | | 4,886,820; 97 | 3,805,757; 375 | 9,856,523; 112 | 163,309; 4 |
| s until half of those moves were made; 90%; 99% | | 112; 179; 207 | 131; 178; 185 | 170; 256; 273 | 19; 35; 43 |
| s until half of the senders had ended; 90%; the last | | none had | none had | none had | 41; 46; 46 |
| % of a node's machine: user code; kernel; stolen; idle | 9; 25; 18; 48 | 14; 29; 18; 39 | 16; 32; 16; 36 | 17; 28; 16; 39 | 15; 27; 17; 41 |
| % of its loop: computing; in the kernel, mostly sending; waiting for a core | 19; 13; 11 | 28; 14; 16 | 32; 14; 21 | 39; 14; 16 | 38; 14; 14 |
| % of the time that its disk was busy | 26 | 28 | 28 | 25 | 23 |
| MiB/s written to the median disk; the busiest | 8; 20 | 14; 24 | 30; 49 | 23; 35 | 12; 38 |
| % of the busiest registry member's machine | 39 | **84** | **81** | **78** | 50 |
| % of a sender's time held by its own pace; its targets; the registry | | **53**; 12; **27** | **59**; 24; 7 | 35; 5; **38** | 47; 16; 2 |
| mean ms of a move at the registry; copying; under both quorums | | **541**; 112; 37 | 342; 727; 43 | **1,071**; 79; 55 | 198; 389; 60 |
| handovers; redirects, each second | 0; 5,500 | 7,400; 13,500 | 6,500; 29,800 | **13,100; 94,900** | **12,000; 73,600** |
| append p50; p99, in ms | 17; 1,024 | 24; 819 | 28; 696 | counted with those | 29; 1,475 |
| a bare round trip's p50; p99 | 4.4; 291 | 5.3; 227 | 4.8; 125 | | 4.8; 200 |
| mean ms of an append in its leader: queued; loading; its flush; its peers | 0.7; 0.4; 3.9; 11.5 | 1.1; 0.6; 5.0; 14.5 | 1.8; 1.0; 5.3; 15.2 | 2.9; 2.3; 6.2; 14.0 | 2.4; 3.3; 6.0; 13.0 |
| failed appends | 29,497 | 59,622 | 270,640 | counted with those | 24,313 |
| the latest runner's lag p99 | 578 | 2,130 | 455 | | 1,712 |

**How the limit is counted.** It is the time in which the busiest node's disk could write, once, what that node is sent: 2.0 GB in the first wave, about 6 GB in the whole job, and 2.1 GB in the repair. Processors allow more: a warm move takes 0.4 ms over all its nodes, so the idle cores could make 5 million in 7 s.
An append needs two round trips and a flush, or about 10 ms at the median here.

**The machines mostly waited.** Nodes were 40% idle and their disks three quarters idle. Senders waited for their own pace, and for the registry:

1. **The pace.** In the first wave's first 40 s only 8% of its streams moved, and in the second's first 47 s only 55,000. In the rehearsal the calmest machine was the last to end, since its calm baseline gave it the tightest margin.
2. **The registry** made 29,000 moves a second, and 49,000 when hurried. The release had made 63,000. Each member spent 2 cores on that, or 45 to 60 µs a move, and the leader's network thread waited for a core 60 to 78% of the time. `bench registry` had shown 130,000, with a twenty-fifth of the records and eight times the cores.
3. **Demotion ran away**, [as its entry tells](demotion.md#at-full-size). That made the handovers and the redirects, added lookups to the registry's load, and left no fit member to relieve the node that stopped serving.

**Why the last were last.** When the first wave was overruled, the three senders that were furthest behind had lost 56 to 63% of their time to their hosts. Most of the 113,000 streams that were left were bound for the new nodes. In the repair the last sender had three times the median's streams and lost 41%. Its last stream is likely to have been a hot one of 2 GB.

**The failures.** Of the failed appends that the runners listed, nearly all were refused as overloaded. All but 168,000 of the 15 million failed deliveries were of hot streams, and came over 30 s late.
The streams that stopped nearly all had one node in common. It had been given other nodes' leads, fell behind when the runners all appended at once, and then spent 30 s resuming 5,800 ballots a second. That fits answering its members' pre-votes, which it denied.

## The second run

**The question.** Do the mended demotion, the yielding of slow leaders, the even pace and the registry's cache end the failure and shorten the waves, at the size that showed those faults?

The same workload ran at `dad6eb67`, with phases of 60, 30, 170, 25, 200 and 115 s. The registry's three machines had eight cores this time, so **the run does not show what its cache gained**. The hosts were as bad as before: they stole 11 to 16% from the median machine, and 60 to 68% from the worst.
We started `wave start --all` at second 293 and cancelled it at 466, and one of the new nodes lost its power at 484. [The summary](runs/machines/15-full-size-mended.txt) and [the plots](runs/machines/15-full-size-mended.html) have the rest.

**Every check held**, over 162 million events that were read back and 6 million tails.

| | no wave | the 5 million | the start of the other 33 million | the repair |
|---|---|---|---|---|
| **s that it took**; in the first run | | **202**; over 210 | not ended | **44**; 46, and 87 for one stream |
| **s that the disks need** | | **17** | | **1** |
| s that were measured | 30 | 202 | 173 | 52 |
| moves; GB copied | | 4,999,998; 96 | 2,537,866; 376 | 180,260; 2 |
| s until half of those moves were made; 90%; 99% | | 75; 123; 167 | 129; 166; 173 | 14; 25; 37 |
| s until half of the senders had ended; 90%; the last | | 142; 174; 202 | none had | 27; 43; 44 |
| % of a node's machine: user code; kernel; stolen; idle | 9; 25; 16; 50 | 14; 29; 17; 40 | 15; 32; 15; 38 | 12; 30; 14; 43 |
| % of the time that its disk was busy | 24 | 27 | 28 | 25 |
| % of the busiest registry member's machine | 31 | 47 | 26 | 20 |
| % of a sender's time held by its own pace; its targets; the registry | | **73**; 16; 4 | **74**; 16; 0 | 57; 7; 4 |
| mean ms of a move at the registry; copying; under both quorums | | 82; 110; 35 | 62; 920; 31 | 100; 173; 61 |
| handovers; redirects, each second | 0; 3,200 | 6,900; 7,000 | 1,400; 8,800 | 4,400; 20,200 |
| append p50; p99, in ms | 18; 528 | 22; 594 | 21; 514 | 15; 338 |
| a bare round trip's p50; p99 | 5.1; 169 | 5.8; 186 | 5.2; 165 | 4.6; 130 |
| failed appends | 0 | 13,335 | 7,585 | 25,588 |
| the latest runner's lag p99 | 498 | 725 | 438 | 200 |

The last four rows of the last two columns are of the whole phases, of 200 and 115 s.

**The answer is partly.** No stream stopped. Demotion held 54 nodes at most, while the cluster was cold, and 9 to 21 from the middle of the first wave on, against 123. The registry no longer held the senders. The wave's p99 was an eighth above that before it, and three times that of a bare round trip, so the hosts set it.

**The waves are still twelve times their limit, and the senders' own pace is now nearly all of that.** Half of the senders had ended after 142 s. The last had lost half of its time to its host, and made half of its moves after that. The second wave begins with its busy streams, which are long, so its first three minutes do not predict its end. They copied the same 376 GB as in the first run.

**What still failed.**

- **Appends at factor 1** on machines that lost two thirds of their time. Of the refusals that the runners listed, 150 of 174 named one such node.
- **25,588 appends of one hot stream at factor 3**, in the run's last 15 s. The machine on which it had begun lost over 60% then, and that node's appends fell by about the stream's rate at that moment. So it probably still led the stream. We did not trace why no member relieved it sooner. No other append failed after the loss of power.
- **30 million deliveries came over 30 s late**, twice as many as in the first run. All but 452 were of three hot streams, whose runners lost 61, 51 and 27% of their time. The first runner's main thread was using a whole core when we looked. A node's share in this was not ruled out.

**What to try next.** The pace is a choice between the wave's length and the p99, and on these hosts its feedback mostly hears the hosts. A sender could compare turns with and without copying, and slow down only for the difference. Until then `--finish-in` is the way to a shorter wave.
