# The performance page during the work on 0.4.0

This is the page as it stood at `4a9c1e12`. It keeps the figures of earlier commits that [the manual](../../docs/performance.md) no longer gives. `759a8ae9` and `151f17f8` are builds from between 0.2.0 and 0.3.0, and are not in the history under those names.

Unless a section says otherwise, every node, the registry and the load shared one quiet 32-core AMD EPYC virtual machine with one disk, and a figure is of one run.
Every append is flushed before it is acknowledged, and every answer is checked. A figure that names no commit is of `759a8ae9`, or from shortly before it. Waves under load have since become longer, so those figures overstate their pace.

## A twentieth of Hearthline

`workloads/hearthline.json --scale 0.05 --connections 256 --drop-caches` takes 250,000 of 1.9 million streams from factor 1 to 3. It ran three times at `a44d0c7e`, in turn with the release, and with phases of 26, 10, 122 and 16 s. Every check held, and no operation failed.
Both load generators had 4% of the memory touched at their start, and no loop was kept to cores of its own.

| | target | `a44d0c7e` | the release `8f5231ee` |
|---|---|---|---|
| the wave, s | 120 | 94, 110, 93 | 56, 65, 69 |
| append p50 during it | | 2.4, 2.5, 2.7 | 6.4, 4.2, 3.7 |
| p99 during it | B + 2 | **7.9, 7.7, 10.0** | **27.3, 19.8, 9.9** |
| p99 of the worse hot stream | its own B + 2 | **9.0, 8.6, 12.9** | **30.8, 26.0, 12.0** |
| p99.9 during it | 100 | 17, 14, 20 | 54, 44, 18 |
| slowest append during it | 2,000 | 45, 49, 55 | 101, 96, 53 |
| p99 after it (B) | | 4.7, 5.2, 5.2 | 5.6, 4.9, 4.6 |
| [limits](../../workloads/README.md#the-report) missed, of 37 | 0 | **6, 6, 6** | **6, 6, 6** |
| appends at factor 3 after a fifth of the wave, % | 90 | **3, 3, 4** | |
| the same after two fifths | | 96, 97, 57 | |
| after a fifth, without the hot streams | | 19, 23, 27 | |
| appends per server CPU-second, after the wave | | 1,859; 1,852; 1,818 | 2,012; 2,066; 2,062 |
| stolen in the wave, % | | 0.1, 0.1, 0.1 | 3.0, 0.1, 0.0 |
| the load generator's lag p99 in the wave | | 1.2, 1.1, 1.1 | 2.1, 1.2, 1.3 |

The p99 is 1.2, 0.6 and 2.7 over its limit. The release had a p99 of 9.1 to 11.3 in an earlier series, so its first two runs here overstate the gain. Its waves are a third shorter, and it serves a tenth more appends for each CPU-second.

## A wave of 200,000 streams

`bin/streamlift bench` starts 5 nodes and adds 3. It takes 200,000 streams from factor 1 to 3 under 20,000 appends/s, of which 4,000 go to one stream, and measures for 12 s before and after the wave.
It ran six times, in turn with older commits, and no operation failed. The host stole about a fifth of the processor in two runs, which settle nothing.

| | target | four quiet runs | two disturbed runs |
|---|---|---|---|
| the wave, s | | 72.2, 46.8, 51.8, 42.4 | 45.4, 54.2 |
| streams upgraded a second | 10,000 | **2,769; 4,275; 3,858; 4,722** | **4,404; 3,689** |
| append p50 before the wave | 2 | 1.7, 1.4, 1.5, 1.3 | **6.0, 6.5** |
| p99 before it | 5 | 4.6, 4.5, 4.0, 4.1 | **26, 39** |
| p99 during it | 8 | 7.2, 5.9, 6.5, 5.5 | **39, 44** |
| p99.9 during it | 100 | 13, 58, 11, 10 | 75, 73 |
| slowest append during it | 2,000 | 35, 97, 39, 27 | 126, 140 |
| delivery p99 during it | 50 | 7.0, 6.0, 6.4, 5.2 | 45, 50 |
| append p99 after it (B) | | 3.9, 3.4, 4.1, 3.4 | 11.5, 9.3 |
| [limits](../../workloads/README.md#the-report) missed, of 13 | 0 | **2, 2, 2, 1** | **2, 3** |
| appends per server CPU-second, after the wave | 4,000 | **2,895; 2,804; 2,759; 2,859** | **2,730; 2,926** |
| stolen, % | | 2.3, 0.0, 1.5, 1.1 | 18, 20 |
| the load generator's lag p99 in the wave | | 1.6, 1.4, 1.6, 1.5 | 5.5, 5.7 |

![Median append p99 before, during and after the wave](wave.svg)

The quiet runs were 0.1 to 1.4 over the limit of B + 2. `--finish-in` trades latency for speed: 7,525 streams a second had a p99 of 8.8, and 10,295 had one of 13.
In [its one quiet run beside these](../baseline.md), the first release moved 6,178 streams a second at a p99 of 20.1, and served 1,590 appends a CPU-second.

## Hearthline on separate machines

`workloads/hearthline-finish.json` ran once at full size through `bin/many-machines`: 38 million streams and 250,000 appends/s, on 140 + 20 four-core virtual machines. Disks were capped at 125 MiB/s, and caches were dropped. Every check held.
The hosts stole over 5% of the processor, so the run settles no comparison. [The journal](../full-size.md) has its report.

| | limit | the wave of 5 million | then `wave start --all` |
|---|---|---|---|
| duration, s | 300; 900 | 197 | 665 |
| append p50 | | 9.9 | 9.2 |
| append p99 | 20 | **106** | **82** |
| p99.9; slowest | 100; 2,000 | **700**; **over 2,800** | **234**; 1,360 |
| failed appends | 0 | **18,657** | 0 |
| delivery p99; read page p99 | 50 | **391**; **103** | **489**; **86** |
| stolen from the median machine, % | | 7.7 | 6.2 |
| lag p99 of the median load generator; of the latest | | 3.5; 264 | 3.9; 55 |
| p99 of a bare TCP round trip between the machines | | 28 | 32 |

The second column's latencies are of the 900 s in which that wave ran. The p99 was 93 before the first wave, and 84 after it.
Nearly all failures were refusals of one hot stream, whose machine lost 57% of its processor while the stream had one copy. Another 10,961 came just before the wave.

With everything at factor 3, one machine then lost its power, the registry's leader was killed, and another machine was destroyed. No operation failed, and the slowest append took 1,819.
Some deliveries took **6 s**, and **16 s** on a starved load generator, against a limit of 2. The lost machine's 789,000 replicas were back within 118 s of the grace period, against a limit of 120.

That run is of `151f17f8`. Today's code has run only on far busier hosts, which stole 15% from the median machine, and every check held there too. Its wave of 5 million took **202 s**, with an append p99 of **594** against 528 before it, and **13,335** failed appends. A bare round trip's p99 was 186, and the latest load generator's lag p99 was 725.
A lost machine's 180,000 replicas were back 44 s after the grace period. One hot stream at factor 3 then had **25,588** appends fail, and the deliveries of three came **over 30 s** late on starved load generators. [The journal](../where-the-time-goes.md#the-second-run) says where the time went.

1,000 nodes, seven on each of those machines, served 50,000 appends/s. Their wave moved only **8,500 streams a second**, and that run was not completed.

## Appends

| on three nodes | target | measured |
|---|---|---|
| `workloads/saturate.json`: appends served a second, of 500,000 offered | 500,000 | **350,000** |
| appends per server CPU-second there | 60,000 | **30,000** |
| p99 of those served; of refusals | 500; 250 | **614**; **770** |
| its phase of 20,000/s, in an earlier run: cores; p99 | 4; 3 | **6.0**; **10.6** |
| `bench overload --ceiling 150000 --seconds 21`: served a second | 135,000 | 145,000 to 157,000 |
| p99 of those served; of refusals | 500; 250 | **1,065 to 1,229**; **1,028 to 1,417** |

All 500,000 a second were served for 26 s, until merges filled the one shared disk. Nothing was stolen, and the load's lag p99 was 7. `bench overload` ran three times at `1a843cfc`, with nothing stolen and a lag p99 of at most 4.1.
[The comparison with Kafka](../../testing/kafka-comparison/README.md#a-million-streams) has the latencies at lower rates.

The rows of `saturate.json` are from before storage had [its way with peaks](../../docs/design/storage.md#a-peak), and **it has not been run since**. The figures below are of [a rig](../variants/storage-rig.py) with that traffic, on a machine whose disk was busy with other work. Each is of one run, and [the journal](../writing-less.md) has the other runs.

| during a peak | target | measured |
|---|---|---|
| Three nodes and the load on 16 cores, for 45 s: appends served a second, of 400,000 offered | 500,000 for ten minutes | **394,000** |
| p99 in the last 15 s, when none was refused and the load's lag p99 was 5.2 | 50 | **162** |
| Bytes that one node at a fifth of the size writes for a byte of payload, over five minutes | 2.7 | **3.0** |
| The same once history has 100 runs, which takes about six minutes | | 4.2 |
| A restart after a kill at 273,000 appends a second, s | | 27 |

| long histories that each of three nodes takes in, while it sends as much | target | measured |
|---|---|---|
| MB/s at a fixed pace, on a modelled disk of 125 MiB/s | 35 | 34 to 37 |
| append p99 meanwhile, where B is 2.0 | B + 2 | 3.5 |
| MB/s with no pacing, on a real disk | 100 | 151 |

## Failures, and nodes at rest

| `bin/streamlift bench` | | target | measured |
|---|---|---|---|
| `storm --strict --seconds 16` | first append after a kill, p99 | 250 | 179 |
| | after a pause; after a cut | 1,000 | 191; 187 |
| | slowest append of a stream with no faulted node | 2,000 | 1,311 |
| `repair --streams 250000 --seconds 48` | 108,081 replicas replaced by six nodes, s; append p99 | | 14.2; 15 |
| `restart`, with 800,000 replicas | serving; proven, s | 5; 10 | 2.2; 6.8 |
| `idle --small`, with as many, on a busy machine | resident MiB; % of a core | 512; 2 | 455; **3.0** |

No operation failed in the first two, and the load's lag was under 3 at p99.
The `storm` rows are of one run at `1a843cfc`, with 0.1% stolen. The `repair` row is from before takeovers became quicker.

### A leader is lost at the peak

`bin/streamlift bench failover --streams 405000 --rate 150000 --seconds 14` ran three times at `1a843cfc`. No operation failed, under 0.6% was stolen, and the load's lag p99 was at most 2.8.

| p99 | target | measured |
|---|---|---|
| first append after a kill | 400 | **406**, 330, 270 |
| after a pause | 500 | 479, 281, 283 |
| after a cut | 500 | **684**, 328, 469 |
| first delivery, after the worst of the three faults | 1,000 | 971, 893, 819 |

The slowest single delivery took 0.9 to 1.1 s. [The journal](../where-a-failover-goes.md) has the time of each step.

### A quorum returns to racing writers

`workloads/racers-after-an-outage.json` kills three of five nodes for 12 s. The slowest append of a stream with no faulted node has a target of 2 s. It took **2.7 s** on 16 cores and **3.9 s** on eight, with no failure, and on four cores **8,268 operations failed**.
Each is one run, with under 1% stolen. The load's lag p99 was 1.3, 4.6 and 66.

### One token reads history

`bin/streamlift bench tokens --seconds 8` has one token with no limit read pages of a megabyte from 48 threads, while another appends. Its p99 should at most double. It ran three times on 16 cores, with the load's lag p99 under 0.5. In the two runs where that was read, 0.1% was stolen.

| append p99 | over HTTP | through the Java client |
|---|---|---|
| alone | 5.4, 4.1, 4.4 | 3.0, 2.0, 2.2 |
| beside readers over HTTP | 9.5, 8.0, 7.6 | 5.7, **4.6**, 4.3 |
| beside readers through the Java client | 7.7, 6.4, 6.7 | 4.2, 2.9, 3.4 |

### A slow machine

`bin/streamlift bench slow-node --seconds 15` stops one node in ten for a quarter of the time, under 15,600 appends/s at factor 3. It ran once in each form at `0e580b54`. At most 0.6% was stolen, and the load's lag p99 was at most 1.3.

| append p99 | calm | in the first 20 s | afterwards | target |
|---|---|---|---|---|
| one slow node | 4.2 | 6.9 | 4.8 | 1.5 times calm |
| another node is slow after 35 s | 3.8 | 7.7 | 4.5 | 1.5 times calm |
| three neighbours are slow | 4.0 | 10.5 | 7.1 | |

## HTTP, gRPC and the command line

`bin/streamlift bench interfaces` does the same work through each interface of three nodes at factor 3. Each caller keeps 192 appends under way. One caller makes 14,000 to 22,000 appends a second, and six make about 45,000.
The servers and the load shared 16 cores of a machine whose other cores were busy, with the data in memory and no TLS. A range is of three measurements of 1.5 s, in one warm cluster that was being profiled.

| for each CPU-second of the servers | target | HTTP | gRPC |
|---|---|---|---|
| single appends from one caller | 8,000 | **4,400 to 4,800** | **7,100** to 9,100 |
| from six | 8,000 | 8,300 to 9,600 | 10,100 to 10,500 |
| deliveries to one caller | 60,000; 100,000 | **28,500 to 35,400** | **56,400 to 73,700**\* |
| to six | 60,000 | **37,700 to 40,700** | |
| events read | 200,000; 250,000 | 210,000\* | 300,000\* |

\* These, and those of the next paragraph, are from three shared cores, and a range is of four runs.

An append costs more at a low rate, since each turn of a thread then carries few. Each delivery over HTTP is a write to its own socket, and that write is half of its cost. With TLS it also passes through Netty's pipeline, and costs more than is shown.

`BatchAppend` took 10,400 appends a second to one stream. An event of 1 MB held a loop for **3.2 to 3.8**, against a target of 1.5. `streamlift read` printed 152,000 to 214,000 events a second.

In three runs of `bin/time-clients` on a quiet 32-core machine, the stock Node.js client made 9,400 to 12,200 appends a second to one stream, against a target of 8,000.
From a checkout and with `--dir`, a whole `node list` took **0.84 to 1.16 s**, against 0.4.

## The TypeScript client

`bin/time-typescript` does the same work with the client, with bare `fetch` and `node:http`, and with the Java client. The bare forms have no retries, deadlines or checks, and the Java client parses no JSON. Three nodes at factor 3 and the caller shared 16 cores, with the data in memory and 0.2% of the processor time stolen. A small event has about 120 bytes. A range is of three rounds.

| a second, from one process | the client | `node:http` | `fetch` | Java |
|---|---|---|---|---|
| Small appends, one at a time | 830 to 950 | 630 to 970 | 590 to 670 | 1,620 to 1,660 |
| 16 at a time | 11,400 to 13,500 | 10,200 to 11,200 | 2,900 to 3,200 | 22,500 to 25,100 |
| 500 at a time | 64,000 to 106,000 | 11,200 to 15,000 | 3,000 to 3,300 | 316,000 to 351,000 |
| Small events appended by the 1,000 | 158,000 to 223,000 | 228,000 to 255,000 | 208,000 to 233,000 | 553,000 to 589,000 |
| Small events read | 169,000 to 229,000 | 203,000 to 238,000 | 196,000 to 218,000 | 787,000 to 917,000 |
| Small events of history followed | 319,000 to 337,000 | 398,000 to 457,000 | 393,000 to 422,000 | 1.7 to 2.0 million |
| Events of 250 KB appended | 590 to 720 | 620 to 640 | 500 to 560 | 700 to 830 |
| Events of 250 KB read | 490 to 580 | 410 to 580 | 450 to 490 | 860 to 990 |
| Events of 250 KB followed | 610 to 840 | 530 to 730 | 550 to 590 | 3,100 to 4,300 |
| Tails opened, of 10,000 | 30,000 to 41,000 | 106,000 to 147,000 | 100,000 to 136,000 | 76,000 to 115,000 |

## The registry

`bin/streamlift bench registry` drives three member processes from simulated nodes.
With `--nodes 140 --records 1500000 --wave 1500000 --lookups 5000 --no-faults --distance-ms 30`, three runs on a quiet 32-core machine made 128,044, 133,586 and 131,662 moves a second, against 29,100 at `5bd1855ce`. The heartbeat p99 was 100 to 138, and the lookup p99 9 to 12.
Those runs planned each node's streams in name order, which is the cheapest. The benchmark now plans them target by target, as real nodes do.

With the defaults, in three runs of `2a0613e` on 8 cores, a failover took up to 1.5 s, a member's restart up to 29 s, a restart of all 14 s, and a new member 28 to 40 s. With 38 million records, a wave's first stream moved after 1.2 s.

This is one run with `--nodes 5000 --records 1000000 --wave 1000000 --no-faults`, on 16 cores. Under 1% of the machine was stolen.

| | target | result |
|---|---|---|
| While nodes restart: bytes for each node and change of the view | 1,000 | 46 |
| heartbeat p99 | 200 | 68 |
| % of the time that the applying thread is busy | 10 | **20** |
| In the wave: steps refused | 0 | 0 |
| heartbeat p99 | 200 | **259** |
| moves a second; lookup p99 | | 37,200; 80 |

## Erasing

The stream had a million events of 200 bytes at factor 3. Three nodes, the registry and the client shared three cores of a machine that was busy with other work, so these times are on the high side. The positions were random, and each figure is from one run.

| what | time |
|---|---|
| Erasing 1,000 events, five requests from Java | 16 to 18 ms, and 122 ms for the client's first |
| The same over HTTP | 23 to 36 ms, and 226 ms for the first |
| The same with `stream erase`, which starts a JVM | 1.1 s |
| Erasing 10,000 events | 47 ms from Java, and 74 ms over HTTP |
| Reading the whole stream, the best of four, before and after 30,644 events were erased | 1.61 s and 1.65 s |
| `cluster wiped --now` after that | 42 s, of which 16 s are a fixed wait |

## Elsewhere

Other pages have the figures for a [node with much history](../../docs/operations/sizing.md#a-year-of-real-history), [backups](../../docs/operations/backup.md) and [TLS](../../docs/operations/security.md).
`workloads/short-streams.json` moved **18,909 streams a second** at a p99 of **537**, against 50,000 at 20. Its nodes' one disk stalled, before the wave too. Nothing was stolen, and the lag p99 was 2.6.
In [three shortened runs](../baseline.md) of `bench one-core`, the busiest node used **69 to 71%** of its core at a p99 of **30 to 59**, against 50% at 15. Nothing was stolen.
A long run at half the ceiling has not been measured.

## From other pages

The sizing guide also gave the append p99 inside the median and the worst node of the run at full size, in ms: 14 and 1,096 at factor 1, 15 and 1,315 in the wave of 5 million, 19 and 160 in that of the other 33 million, and 11 and 169 at factor 3.
With a million streams, an inventory took 29 MB and the registry's export 28 MB. A revocation ended a Java tail after 48 to 654 ms. With a hundred events in each stream, a worker of the feed caught up at 170,000 to 380,000 events a second from Java, and 140,000 to 200,000 over HTTP.
