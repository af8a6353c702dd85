# The performance page as of 70ac8b2b

Many of these figures are from older commits, and have not been measured since. The present ones are in [the manual](../../docs/performance.md).

What has been measured, the misses included. Figures in bold miss their target. The [journal](../README.md) tells how they came about, and
[journal/runs/machines.md](machines.md) has the runs on up to 160 separate machines, where every limit on latency and duration was missed.

Unless a section says otherwise, the machine is a 32-core AMD EPYC virtual one with one disk, which every node, the registry and the
load share, and which ran nothing else. Its host had other tenants. Every append is flushed before it is acknowledged, and every answer is checked.
Times are in ms.

## A wave of 200,000 streams

`bin/streamlift bench` starts 5 nodes and adds 3. It takes 200,000 streams from factor 1 to 3 under 20,000 appends/s, of which 4,000 go to one stream, and measures for 12 s before and after the wave.
The two commits ran in turn, three times each, the earlier first. The table has every run, in order, and every check held. `4a236d43` is from before rows, one-round witnesses and the present pacing.

| | target | `4a236d43` | `609feb5a` |
|---|---|---|---|
| the wave, s | | 42.8, 47.7, 29.3 | 80.8, 77.1, 58.3 |
| streams upgraded a second | 10,000 | 4,667; 4,195; 6,829 | **2,474; 2,595; 3,429** |
| append p50 before the wave | | 2.74, 2.42, 2.53 | 1.54, 1.63, 1.58 |
| p99 before it | | 10.5, 5.5, 6.6 | 4.1, 4.6, 8.6 |
| p50 during it | | 3.39, 3.58, 3.71 | 1.69, 1.78, 1.64 |
| p99 during it | 8 | 18.3, 13.4, 14.9 | 6.5, **8.2**, 6.1 |
| p99.9 during it | 100 | 52, 30, 31 | 29, 34, 22 |
| slowest append during it | 2,000 | 105, 98, 65 | 262, 137, 79 |
| p99 after it (B) | | 4.5, 5.0, 6.9 | 4.5, 3.5, 3.2 |
| p99.9 after it | | 7.7, 13.0, 21.5 | 11.1, 8.4, 9.3 |
| failed operations | 0 | 0, 0, 0 | 0, 0, 0 |
| appends per server CPU-second, after the wave | | 2,123; 2,174; 2,018 | 2,968; 2,967; 3,026 |
| stolen processor time over the whole run, % | | 0.2, 1.2, 0.2 | under 0.1 |
| the load generator's lag p99 in the wave | | 3.4, 2.9, 3.3 | 1.0, 1.1, 1.2 |

- **The pace is a quarter of its target**, and 44% lower than before by the medians. The p99 in the wave is 56% lower, and met its target in two runs of three. The two were not compared at the same pace, so the slower wave may account for much of that.
- **Every run missed one or two of the wave's 13 [limits](../../workloads/README.md#the-report).** The limit of max(1.25 B, B + 2) was 6.5, 5.5 and 5.2.
- Each commit ran its own load generator. The later one lags about 2 less at p99, and that is part of the gain.
- A CPU-second serves 40% more appends.
- The first release, `fc342921`, last measured on another day, moved 4,515 to 4,735 streams a second at a p99 of 22.5 to 32.8, and served about 1,570 appends a CPU-second.

[A wave on ten separate machines](machines.md#ten-four-core-machines) took 98 s, at a p99 of **21.1** against 19.1 after it.

## Appends beyond capacity

`bin/streamlift workload run workloads/saturate.json --nodes 3`, one run of each commit, with under 1% stolen. Every check held.

| | target | `4a236d43` | `609feb5a` |
|---|---|---|---|
| append p99 at 20,000/s | 3 | 3.3 | **3.2** |
| appends served a second, of 500,000 offered | 500,000 | 191,000 | **238,000** |
| appends that failed there, of 30 million | 0 | 16.4 million | **14.2 million** |
| appends per server CPU-second there | 60,000 | 13,800 | **19,000** |

This is overload, and not the highest rate within a latency limit. The load generator lagged by over a second at p99. The worst node's journal flushes took 1.5 s at p99, while the servers used 14 of the 32 cores.

## A registry for 5,000 nodes

`bin/streamlift bench registry --nodes 5000 --records 1000000 --wave 300000 --no-faults`, one run of `609feb5a`, with no wrong answer.

| | target | measured |
|---|---|---|
| bytes of the view for each node and change, while nodes restart | 1,000 | 45 |
| heartbeat p99 then; in a wave | 200 | 63; 98 |
| share of the applying thread then, % | 10 | **10.5** |
| until a wave's first stream moves, s | 2, with 38 million records | 0.46, with one million |

The figures for older commits below are from before the fixes of correctness, which [cost latency and processor time](../baseline.md#what-the-fixes-of-correctness-cost).

**The figures for waves below are from before the present pacing.** Its own, from noisy machines, are [in the journal](../pacing-by-grants.md#what-we-measured).

## A wave under Hearthline's load

```sh
bin/streamlift workload run workloads/hearthline.json --scale 0.05 --report r.json
```

One run of `1dc18a0`: 7 nodes and 3 added, 1.9 million streams, 19,100 appends/s, 300,000 tails, and a wave of 250,000 streams. No operation failed, and every check held.

| | target | before | during the wave | after (B) |
|---|---|---|---|---|
| its duration, s | 30 | | **190** | |
| append p99 | 20 | 2.4 | 5.4 | 3.1 |
| the same | B + 2 = 5.1 | | **5.4** | |
| append p99.9 | 100 | 5.1 | 11.6 | 21.9 |
| slowest append | 2,000 | 20 | 115 | 74 |
| delivery p99 | 50 | 2.5 | 5.7 | 3.2 |
| read page p99 | 50 | 1.5 | 4.3 | 2.4 |
| each hot stream's p99, p99.9, slowest | 20, 100, 2,000 | | 6.0, 14, 115; and 5.1, 11, 50 | |

The absolute limits hold. The duration and the limit relative to B do not, and [they pull against each other](../waves-under-load.md). This wave copied **12.5 GB**, about 1.9 times the least possible,
because that commit had [a fault that kept hot streams from converging](../catch-up-path.md). It was taken out afterwards, and **this run has not been repeated**. Its long, quiet end also flatters the p99:
while most streams were moving, trial runs had 5 to 7. At `4e15bab` the wave took 104 s, at a p99 of 10.0.

| `hearthline-brief.json`, one run each | target | measured |
|---|---|---|
| `--scale 0.05 --no-pacing`, at `1dc18a0` | | 69 s; p99 18 over all of it, and 51 in its worst 10 s |
| the same without that fault, on a machine that was also running the tests | | 21 s; p99 50. So the load can delay appends tenfold, and pacing is what prevents it |
| `--scale 0.01 --depth 4 --drop-caches`, at `1dc18a0`: the busiest node | 50 MB/s | 116 MB/s, at a p99 of 5.9 (B 3.5). One hot stream's p99.9 was **171** |
| its bytes, against the least possible as worked out from the file | 1.1 | about 1.09 |

## More workloads

One run each of `2644a27`, which is before the last change to the pacer, and has the same fault with hot streams. "Steal" is the share of all processor time that the host took. Every run went to its end, and every check held.
The reports are in [results/one-machine/](one-machine).

### Appends

`bin/streamlift workload run workloads/saturate.json --nodes 3`. Steal 5.6%, at worst 18%; in the peak 1 to 4% by 10 s. One node was profiled for 5 s of the peak.

| | target | measured |
|---|---|---|
| peak: appends served a second | 500,000 | **249,000**; 13.0 of 30.0 million failed |
| its latency | p99 of 20 | **a median of 13 s** |
| appends per server CPU-second there, in overload | 50,000 | **15,600** |
| p99 at 20,000/s | 3 | **4.0** (median 1.3, slowest 9.9) |

At the peak the nodes used 19 cores (loops 10.3, collector 4.7, merging and flushing 2.5), and the runner 7. The loops have no one hot spot; the largest, at a fifth, is the
prefetching of replicas. On one node, 4.4 million appends resumed 2.0 million ballots: nearly every second one woke an idle leader.
A run of `1dc18a0` on a quiet host served **297,000/s**, with a median of 8.8 s and **20,600** appends a CPU-second, and had a p99 of 2.9 at 20,000/s.
Neither run shows the highest rate within the p99. That was **300,000/s** at 10.2 ms, for 12 s, with **21,000** appends a CPU-second, at `4c4a4eb`; see
[cost-of-an-append](../cost-of-an-append.md).

### Five million short streams

`bin/streamlift workload run workloads/short-streams.json`: 14 nodes, 30,000 appends/s, paced. Steal 7.1%, at worst 20%; about 10% while the load ran. One node and the registry were
profiled for 5 and 3 s of the wave, and metrics were polled often for about 45 s.

| | target | measured |
|---|---|---|
| streams a second, over the whole wave | 50,000 | **21,900** (228 s, 23.0 GB copied; the load ended after 150 s) |
| the same, while the load ran | | about 22,000; 3,300 to 41,000 in each 5 s |
| append p99 before it; during it | 20 | **20.9**; **55.8** |
| append p99.9; slowest; failed | 100; 2,000; 0 | **237**; 602; 0 |

While the host stole most, the nodes were at the pacer's floor. Otherwise the pace rose far above what was used, and the limit was the ten pages of work that a node may have out:
about 1% of moves stayed open for 1 to 2 s, each holding its page, so that nothing started for about a third of the time. The registry's state machine used at most 0.4 of a core, and a loop 0.5.

### Kafka

One run of commit `2644a27` on a 32-core AMD EPYC virtual machine with one disk, which ran nothing else. Its host took at most 0.1% of the processor. Every check held. Times are in ms.
`steady` and `change` ran at their full length and size, a few contenders at a time (`bin/compare-kafka steady --only streamlift,kafka`, and so on). **`many` was not run**, for lack of time.

| | Streamlift | Kafka, no flush | Kafka, flush | Kafka keyed, flush |
|---|--:|--:|--:|--:|
| `steady`, 1,000 streams | | | | |
| p99 at 20,000 appends/s | 2.0 | 13.0 | 510 | |
| most appends/s held with p99 within 50 | 225,000 | 225,000 | 2,500 | |
| p50 and p99 there | 1.5, 6.1 | 18.7, 34.3 | 7.8, 26.2 | |
| appends per server CPU-second there | **16,200** | 17,700 | 425 | |
| p99 at 350,000/s, held for 12 s | **74** | 53 | | |
| p99 at 500,000/s, for 3 s | **504** | 57 | | |
| `change`, 3,000 streams | | | | |
| time from factor 1 to 3, s | **4.7** | 29.5 | 32.0 | 2.6 |
| p99 before | 1.5 | 3.3 | 32.6 | 4.3 |
| p99 during | 6.6 | 13,173 | 14,090 | 737 |
| p99 in the 4 s after | 1.7 | 319 | 4,080 | 19.5 |

Bold marks where one of the Kafkas did better.

- **With its flush, Streamlift holds the same rate as Kafka without one, and not a higher one.** Its p99 is a sixth of Kafka's there, and it spends a tenth more processor.
  Beyond that rate Kafka does better: it nearly kept within the limit at 500,000/s, where Streamlift fell behind. Both ceilings lie between 225,000 and 350,000.
- **With the same promise and a partition for each stream**, Streamlift holds 90 times the rate. Keyed into few partitions Kafka flushes far less, and that is the part that was not run.
- **The change** is six times as quick as with a partition for each stream, and appends wait milliseconds instead of seconds. Keyed Kafka has only 24 partitions to move,
  and ends sooner, at a hundred times the p99. Kafka moved all its partitions at once; fewer at a time (`moves`) was not tried here, and might trade time for latency.
- Streamlift's first step up, to 50,000/s, had a p99 of **283**, which the next four steps did not repeat. Its cause is not known.

See [testing/kafka-comparison/README.md](../../testing/kafka-comparison/README.md).

## A node that dies, returns, slows down or is flooded

These figures are of d088b4f, which is before [the present pacing of waves](../pacing-by-grants.md). Every check held in every run here. The [journal](../overload.md) has the design and the steps between.

### A wave with faults

`bin/streamlift workload run workloads/hearthline-faults.json --scale 0.05`: 7 nodes and 3 added, eight faults and a drain. The machine's host was slow that day: the runner itself was 18 late at its p99, and 34 while the wave ran,
so **the percentiles are void**. A first run was worse still, since the runner stood still for 9 s before the wave. The wave took 127 s.

| streams with no faulted node | target | before the wave | the wave's phase (420 s, seven faults) | after (one fault) |
|---|---|---|---|---|
| append p99 | 20 | 7.8 | **115** | **73** |
| append p99.9 | 100 | 16 | **322** | **1,278** |
| slowest append | 2,000 | 30 | **10,027** | **8,126** |
| delivery p99 | 50 | 8.1 | **165** | **289** |
| read page p99 | 50 | 6.3 | **105** | **61** |
| failed | 0 | 0 | 0 | 0 |

A killed node counts as faulted only until it serves, so these include its factor-1 streams while it is cold. On factor-3 streams with one faulted node, through the first seven faults, nothing failed. Against a target of 2,000,
the slowest append took **3,490**, the slowest read **4,424** and the slowest delivery 1,647.

**The last fault stopped one hot stream for 35 s, in both runs, and 37,000 and 44,000 of its appends failed.** Its second member was killed 200 s after its first had lost its disk. To judge by the bytes that the nodes had copied, the repair
had not finished, so the stream had no majority. Repairs then shared the pacer's floor of 4 MiB/s.

### The loss of a leader

`bin/streamlift bench failover --rate 185000`: 270,000 streams and 43,000 tails on each node, at two thirds of the 278,000 appends/s that `saturate.json` was served. It is one run, and nothing failed.
The figures in brackets are of the run before it on the same machine, without [lazy tails](../../docs/guide/java.md#routing-and-retries).

| p99 after the leader is | target | first append | first delivery |
|---|---|---|---|
| killed | 250 | **442** (473) | **446** (1,106) |
| paused | 1,000 | 934 (897) | **1,098** (1,556) |
| cut off | 1,000 | 967 (1,327) | 963 (1,769) |

The slowest delivery of all rose from 1,942 to 3,490. The machine failed during the next run, for a reason that is not known. On a slower one, which served under 100,000 appends/s, this load was simply overload.

### Overload, crowds and lagging tails

Each run had a virtual machine of 8 cores for the cluster and its load. The host took much of that machine during the first three runs of `overload`.

| `bin/streamlift bench` | | target | measured |
|---|---|---|---|
| `overload --ceiling 75000` | goodput, appends/s | 67,500 | **62,493**; **50,692**; **57,786**; 79,524; 79,002; 114,284 |
| | served p99 | 500 | **594**; **639**; 422; **549**; 336; **565** |
| | refusal p99 | 250 | **481**; **506**; **391**; **350**; **532**; **688** |
| | normal after, s | 5 | 3; 1; 1; 1; 1; 1 |
| `overload`, which finds the ceiling in steps | ceiling; goodput; served p99; refusal p99; normal after | | 57,440; 77,843; 479; **549**; 1 |
| `crowd --spared-start` | failed appends | 0 | **82,738**; **72,131**; **78,035** |
| | tails ended by an error | | 74,967; 63,346; 72,042 |
| | normal after, s | 15 | **29**; **24**; **30** |
| `resubscribe` | append p99 | 50 | 13; 19; 11 |
| | all caught up, s | 20 | 2.8; 2.9; 2.8 |
| `catch-up` | caught up, s | 15 | 7.7; 7.2; 7.5 |
| | append p99 meanwhile | | 283; 253; 216 |

- The p99s under overload are set by its first second, in which the client still queues.
- **The steps find a ceiling a quarter below the goodput under sustained overload.** A step begins abruptly and lasts 13 s, and the client refuses what would be queued through that.
- "Normal" is judged against the p99 before the overload, which was 118 to 2,376 at `--ceiling 75000`. That makes its 1 s easy.
- In `crowd` the node's loop gets a quarter of a core, which serves at best 8,000 appends a second against 5,000 arriving. Tails that run out of time end with an error, and are opened again.

### Ten small machines, half upgraded

`workloads/half-upgraded.json --depth 4` on ten machines of 2 cores in three zones, with three for the registry and two of 6 cores for the load. Each node has its share of Hearthline's rates, but only 20,000 streams, to fit disks of 8 GiB.
The first half was upgraded beforehand with `wave start --before hearthline/0000100000 --factor 3 --unpaced`, for which the runner calls the run incomplete. Caches were dropped. It is one run, and nobody stepped in until it had ended.

| factor-3 streams; the targets are 2,000 and no failure | slowest append | read | delivery | failed |
|---|---|---|---|---|
| No fault (the append p99 was 47) | 163 | 155 | 198 | 0 |
| A machine cut off, its power lost, and started 12 s later | 1,012 | 909 | 1,139 | 0 |
| A disk held to 10 MiB/s for 45 s, in a wave | 1,065 | 700 | 1,073 | 0 |
| A zone cut off for 15 s | 1,778 | 1,761 | **2,146** | 0 |
| A machine destroyed | 1,081 | 1,028 | 1,147 | 0 |

In two runs of nearly the same code, the slowest delivery after the zone was cut off took 2,212 and 2,949. In one of them, one runner twice lost touch with a healthy node for a moment, and deliveries took 4,686 while its tails looked elsewhere and came back.

## HTTP, gRPC and the command line

`bin/streamlift bench interfaces` does the same work through each interface of three nodes at factor 3. These are three runs with `--seconds 4`, on a 32-core machine whose host was busy, most of all in the third.

| for each CPU-second of the servers | target | HTTP | gRPC |
|---|---|---|---|
| Events read | 200,000; 250,000 | 198,000, 202,000, 94,000 | 188,000, 192,000, 109,000 |
| Deliveries to 8,400 subscribers | 60,000; 100,000 | 27,500, 24,700, 28,100 | 63,900, 65,600, 71,100 |
| Single appends | 8,000 | 1,440, 1,970, 1,090 | 4,210, 4,830, 2,050 |

In the same runs the stock Node.js client made 7,700, 4,800 and 7,740 appends a second to one stream, with 192 in flight. `streamlift read` printed 300,000 events in 4.8, 7.7 and 3.4 s, of which its start took over one.

## Failures, and nodes at rest

These were taken on AMD EPYC virtual machines of 8 cores and 32 GiB, each of which ran a whole cluster and its load. Their speed varied by half with their host's other tenants. Every check held in
every run. "Before" is `62963c3`. "Now" is `f39aeda` or one of the few commits before it, mostly run in turn with the other; [restarting](../restarting.md) and [one-core](../one-core.md) have the steps between, and the runs that were profiled or had other flags.

| | target | before | now |
|---|---|---|---|
| `workload run workloads/failover.json --nodes 3`, with 270,000 streams led by the victim. **The rate is cut from 500,000/s to 40,000**, about four fifths of what this machine serves | | | |
| first append after the leader is killed, p99 | 1,000 | 397; 483 | 420; 446; 479 |
| paused | 2,000 | 1,483; 1,237 | 1,171; 1,139; 1,122 |
| cut off | 2,000 | 1,679; 1,499 | 975; 1,278; 1,565 |
| `bench followers --rate 10000`: the usual p99 | | 2.8, 4.7 | 4.3, 2.5 |
| with a paused follower | twice that | 2.8, 6.0 | 2.7, 3.2 |
| when it resumes | | **201**, 7.1 | 3.7, 4.8 |
| with a slow disk | | 4.5, 5.9 | 4.0, **6.1** |
| in a registry failover | | 2.7, 2.7 | 3.0, 2.6 |
| `bench restart`, 800,000 replicas: serving, s | | 3.5, 3.4, 3.2 | 2.5, 3.1, 2.9 |
| proven, s | 10 | **12.6, 11.9, 11.3** | 6.1, 7.6, 6.9 |
| the 1,000 busiest streams, which differ, each proven too, s | | **14.0, 13.3, 14.4** | 9.4, **12.0, 10.3** |
| with `--small`, on one core: serving; proven; the busiest, s | | **11.5; 39.6; 40.0** | 8.0; **16.3; 30.0** |
| `bench idle --small --replicas 800000,1600000`: resident MiB at each size | 512 | 468; 440 | 421; 461 |
| share of a core, % | 2 | **2.2**; 1.4 | 1.5; 1.2 |
| `bench one-core --depth 0.05`: the busiest node's share of its core before a wave, % | 50 | 45 | 40, 41, 43, 44 |
| during it | | **73** | **64, 58, 58, 59** |
| after it | | **54** | 45, 44, 44, 46 |
| append p99 before the wave; during it | 20 | 5.4; **69** | 4.9 to 8.5; **20.6**, 17.9, 17.4, 19.2 |
| the wave of 178,571 streams, s | | 66 | 56, 89, 80, 77 |

- **A failover was no different before**: only the earlier measurement was, on an overloaded machine. What hurts more is the killed node's return. It starts cold and takes its streams back, and the p99 of all appends over those 25 s was 300 to 1,000.
  At 80,000/s the machine was overloaded before any node was touched, and appends failed.
- **On one core, the latency in a wave has its price**: waves were mostly slower, and the p99 outside them a little higher. Nodes now also warm up in that benchmark, as they do when installed.
- An idle node is measured in its fourth minute of rest, and is still giving memory back then. With a delay of 30 s for that instead of 20, it had **540 and 545 MiB**. The "now" figures for it, and the last two on one core, are with 20, as it stands.

The registry's figures are in [registry.md](../../docs/design/registry.md), and the cost of TLS in [security.md](../../docs/operations/security.md).

## Kafka

`bin/compare-kafka` runs both on the same load, and [testing/kafka-comparison/README.md](../../testing/kafka-comparison/README.md#results) has one run, of `2644a27`. On 1,000 streams Streamlift with its flush held the same 225,000 appends/s as Kafka without one, **and no more**,
at a p99 of 6 ms against 34. Kafka with its flush held 2,500. Going from factor 1 to 3 took 4.7 s at a p99 of 6.6 ms, against 30 s at 13 s. The part with 200,000 streams was not run.
