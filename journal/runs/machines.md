# Runs on separate machines

**Hearthline has been run at full size, on 140 + 20 two-core machines. Every answer was right, and every limit on latency and on the wave's duration was missed.**

| goal | result |
|---|---|
| [The wave](#hearthline-at-full-size) fails no check | Met. But 303,262 operations failed, with no fault inflicted. |
| It ends in 300 s, with append p99 at most 20 ms | **Missed**: 445 s and 532 ms. The least disturbed of the 32 runners saw 91 ms, and 33 before the wave. |
| [All streams are upgraded](#faults-and-the-outage-at-full-size) through faults | **Not done at full size**, for lack of time; [done at half](#finishing-the-job-and-the-outage). **A restarted node [stayed down](../bugs/restarted-into-a-crowd.md) until it was helped.** |
| A destroyed machine's streams take appends in 2 s | **Missed**: 4.1 s. |
| They lose nothing, and get three copies again unaided | Met for those at factor 3, in 210 s, the last third after the load had ended. |
| About 1,000 machines | **Not tried**, but in [the simulator](../../testing/sim/README.md). |
| One-core nodes | [They cannot carry the load](#about-ten-machines) through a wave. |

[sizing.md](../../docs/operations/sizing.md) draws the rule. The pacer was changed because of these runs (88aa753), and **nothing since 5a50ba5 has been run at this size.**

The machines were small virtual ones (AMD EPYC, 4 GiB a core, one disk) on shared hosts, up to twice as fast as each other, and at times a host took a third of
one's processor. A round trip took 1 to 2 ms, inside a zone or between zones, and passed through a tunnel that used a fifth to a third of a core at a node's load. Every figure is from
one run. Times are in ms.

In every run on them: three zones; disks capped at 125 MiB/s and caches dropped before the phases (the reports say otherwise, as it was done from outside); no TLS; one runner for
every four to six nodes, unless it says otherwise; and a sampler on each machine, with a profiler on a few. The reports in [machines/](machines) are merged ones, less their raw histograms.
[workloads/README.md](../../workloads/README.md#many-machines) has the commands.

## Ten four-core machines

[Later runs](../rehearsal.md) have an entry of their own. This one was `hearthline.json --scale 0.05` at 7dd8ef1b, on 7 + 3 four-core nodes with three runners, through `bin/many-machines`. Every check held, and nothing failed.
[Plots](machines/10-ten-machines.html). [The journal](../separate-machines.md) says where the appends waited, and compares an earlier commit.

| | limit | before | in the wave | after |
|---|---|---|---|---|
| the wave's duration, s | 120 | | 98 | |
| append p50 | | 6.9 | 7.9 | 6.2 |
| append p99 | 20, and 1.25 B = 23.8; B at most 10 | 22.0 | **21.1** | **19.1** |
| append p99.9 | 100 | 72 | **189** | 40 |
| slowest append | 2,000 | 287 | 475 | 459 |
| delivery p99; read page p99 | 50 | 27; 21 | 22; 23 | 21; 19 |
| each hot stream's p99; p99.9 | 20; 100 | | **21.2**, 16.3; **385**, **113** | |
| append p99 inside the old nodes | | 8 to 11 | 11 to 17 | 7 to 9 |
| stolen from the median machine, % | 5 | 4.4 | 3.6 | 3.9 |

Over the whole `wave` phase the p99 was **21.6** and the p99.9 64, with 5.5% stolen. The runners' machines lost 3 to 16%.

## Hearthline at full size

`hearthline.json`, unchanged, at 5a50ba5: 140 + 20 two-core nodes and three 4-core registry members. Loading 38 million streams (262 GB) took 270 to 340 s, at the pace of the registry's one thread.

**The first attempt failed**, and was stopped after 90 s with no report ([one runner's log](machines/7-twelve-runners.txt)). It had only 12 runners, of 8 cores. Each one's tunnel, a single thread, was full, and
the median append took 2 s while the nodes were half idle. The store made it worse: clients that got no answer asked other nodes, which sent 2,000 redirects a second each, and asked the registry to create
65,000 streams a second that existed.

The second was loaded afresh, with 20 more runners of 4 cores. [Report](machines/8-full-size.json), [plots](machines/8-full-size.html).

| | limit | before | the `wave` phase | after |
|---|---|---|---|---|
| checks | all hold | | all hold | |
| operations that failed | | **48,646** | **223,618** | **30,998** |
| the wave's duration, s | 300 | | **445** | |
| append p50 | | 13 | 21 | 19 |
| append p99 | 20 | 1,442 | **532** | 819 |
| append p99.9 | 100 | failed | **19,661** | 15,073 |
| slowest append | 2,000 | failed | **failed** | failed |
| delivery p99 | 50 | 3,572 | **1,130** | 684 |
| read page p99 | 50 | 1,434 | **545** | 840 |

The wave outlasted `after`, so there is no B, and that the p99 is under 1.25 times the last column means nothing. Much of these figures is the test's machines, but **the limits are missed however that is allowed for**:

| append p99 | before | `wave` | after |
|---|---|---|---|
| without two runners whose hosts took two of their eight cores | 125 | 197 | 143 |
| the lowest of any runner | 33 | 91 | 78 |
| inside the nodes, from their histograms | 13 | 35 | 29 |

- **The failures.** Those two runners had 232,060. The other 71,202 were in the `wave` phase, and those looked at came from one node, which had lost a quarter of its processor to its host, fell behind, and for nearly a minute hardly answered.
- **The runners were still near their limit**, with tunnels at 70 to 87% of a core.
- **The pacer decided the duration, and nothing was saturated.** A strained target's floor was shared among its 50 or so senders, and a sender has one pace for all its targets. So senders copied at 0.6 MB/s, even to
  nodes at ease, and the first 100 s moved 9,000 streams a second. The rate reached 25,000 late in the wave, and 99% were done in 355 s.
- **All eight hot streams ended only after the load had**, by up to 25 s. Their owners also had about half of the appends that took over 20 ms inside a node.
- **Profiles** of an old node, a new one and a hot stream's owner show no hot spot. The loop is half of the JVM's half a core, and its largest parts are wake-ups and sends.

| the median | before | in the wave |
|---|---|---|
| an old node's machine, cores busy; of which the JVM | 1.13; 0.43 | 1.32; 0.53 |
| its resident memory, GB | 1.8 | 1.9 |
| its connections, of which 256 are the runners' | 256 | 278; a new node's, 330 |
| the registry's leader, cores; a follower | 0.65; 0.2 | 1.5; 0.9 |

An empty, idle node used 3% of a core and 340 MB. One that had just been loaded with 270,000 streams used 4% and still held 1.7 GB; it was not given time to shrink.

## Faults and the outage at full size

On the same cluster, with its data, still at 5a50ba5. [The file](machines/hearthline-rest.json), [report](machines/9-rest.json), [plots](machines/9-rest.html). **Every check held, but the run failed**: a node did not recover by itself.
The machines could be had for only a quarter of an hour more, so it is much less than the job of upgrading everything:

- A runner can check only streams that it has loaded. So 3.8 million more were loaded, at `--depth 0.1`, with the same 1.9 million active and the same rates and subscriptions. **Only these were loaded with traffic, checked, and upgraded in full.**
  At the end 32.8 million of the 41.9 were still at factor 1.
- The older streams of the node to be destroyed were upgraded by an unpaced wave of their own, which did not finish. **15,116 of them had their only copy there, and went with it.** It held 398,000 replicas, half of a finished job's.
- The faults were those of `hearthline-faults.json`, inflicted from outside, with the last two brought forward by 80 and 150 s. The default factor was set to 3 at 10 s.
- There were 34 runners: four slow ones were left out, and six added.

| at s | |
|---|---|
| 40 | The wave was started, and **moved nothing for 66 s**. Waves are counted one at a time, and the one for a single node was still going through all the records. It was cancelled, and begun again on a narrower range. |
| 45 | A node killed for 20 s. **It stayed down for five minutes**, under [its clients' reconnections](../bugs/restarted-into-a-crowd.md). It recovered once it had been cut off from them by hand, from 348 to 368 s. |
| 80, 120 | The hottest stream's owner paused for 8 s; the registry's leader, and only it, killed for 30. |
| 179, 224, 264 | A node cut from the registry for 30 s; the hottest owner partitioned for 20; a disk held to 5 MiB/s for 40. These three came 9 s late. |
| 320, 340, 370 | A new node wiped, and its 180,000 replicas restored by 436 s; another drained; the hottest owner killed for 30 s. |
| 456 | An ordinary node's machine destroyed. It led 290,000 streams, and no hot one. |

| | limit | measured |
|---|---|---|
| the upgrade of 3.8 million | | About 25,000 streams/s while it ran freely. It took 633 s, and the last two streams ended after the load. |
| appends in the `wave` phase | | p50 35, p99 627. **540,043 of 98 million failed**, as did 96,146 reads. Those looked at were on the node that stayed down. |
| deliveries | | **58.6 million of 750 million failed**, by coming over 30 s late; the checks found none missing. All but 45,000 were at two runners that had hot streams, whose tails fell behind for the rest of the run. Why was not established. |
| after the machine was destroyed | no loss | None among the checked streams, and no append or read failed. |
| the slowest append then | 2,000 | **4,129**. 1,034 took over 2 s, all due within 3 s of the loss. (The `outage` phase begins earlier, and its 18 s append was before the loss.) |
| three copies again | unaided | 210 s after the loss, of which 60 were grace. 36% of the 383,000 remained when the load ended, at 184 s. |

**With the active streams at factor 3 the nodes were near their limit.** Append p50 was 40 and p99 255; a typical runner saw a p99 of 160, and the nodes themselves 85. A machine had 1.4 cores busy and lost 0.25 to its host. One reading
from outside, which counts the host's work for a machine, put the median at 100%.

## Half of Hearthline

`hearthline.json --scale 0.5`, unchanged, at 115346d: 70 + 10 two-core nodes, three 4-core registry members, 12 runners. Loading 19 million streams (131 GB) took 90 s.
[Report](machines/5-half-size.json), [plots](machines/5-half-size.html).

| | limit | before | the `wave` phase | after |
|---|---|---|---|---|
| checks; operations that failed | all hold | | all hold; none | |
| the wave's duration, s | 300 | | **432** | |
| append p50 | | 4.4 | 6.6 | 5.9 |
| append p99 | 20, and 1.25 B = 24 | 14.9 | **42** | 19.5 |
| append p99.9 | 100 | 44 | **140** | 38 |
| slowest append | 2,000 | 232 | **6,226** | 512 |
| delivery p99 | 50 | 17 | **51** | 24 |
| read page p99 | 50 | 14 | 37 | 18 |

- **Four streams decided the duration.** All of the 2.5 million but the four hot giants were done in 175 s. Each of those went to each target at about 3 MB/s while it grew by
  1.8, and they ended only 12 s after the load did. So `after` is not quite after, and B is if anything too high.
- **The new nodes were the slow ones.** Each took 2,000 replicas and 16 MB a second from 70 senders, whose pacers were on their floors. A mean append took 27 ms there, and 2 ms on the old nodes.
- **The slowest appends were on streams in the wave**; outside it the slowest took 412 ms. Seven seconds into the wave eight of the ten new nodes, whose code was still cold, logged requests timing out.
- A node had 118 connections, 96 of them the runners'. An idle one used 3% of a core and 190 MB. A registry member used 0.1 core before the wave and 1.7 in it.

## Finishing the job, and the outage

On the machines of the half-size run, loaded afresh, at bbb81de: every stream to factor 3 under the same load, through faults, and then a machine destroyed. The run above had missed its limits, but had
no failed check or operation. [The file](machines/hearthline-finish.json) ran with `--scale 0.5 --depth 0.1`; the depth was lowered for lack of time, not of disk.
[Report](machines/6-finish.json), [plots](machines/6-finish.html). **Every check held, no stream was lost, and all 19,023,891 ended at factor 3.**

The faults were those of `hearthline-faults.json`, inflicted from outside, so the report does not list them or tell faulted streams from others. The waves began at 60 s, and the default factor was set to 3 at 10 s.

| at s | |
|---|---|
| 65, 100 | A node killed for 20 s; the hottest stream's owner paused for 8. Kills were SIGKILL, so unflushed writes survived. |
| 141 | **Two** registry members killed for 30 s: the script killed the leader, and then its successor. The wave stood still for about 45 s, and creations failed. |
| 216, 257, 290 | A node cut from the registry for 30 s; the hottest owner partitioned for 20; a disk held to 5 MiB/s for 40. These three came about 20 s late. |
| 340, 440 | A new node wiped; another drained, in 97 s, and left running. |
| 541 | The hottest owner killed for 30 s, while most of its streams still had one copy. |
| 880 | An ordinary node's machine destroyed, with 806,000 replicas of which it led 262,000. It was never retired. |

| | limit | measured |
|---|---|---|
| the upgrade | | 99% in 661 s, at up to 43,000 streams/s. **The rest took until 1,107 s, which is 57 s after the load had ended**: the four hot streams, and the backlog of the node that was faulted three times. |
| appends in the `wave` phase | | p50 12, p99 90. 168,398 of 99 million failed, as did 356,000 reads and deliveries. Those looked at were creations with no registry, or fell in the killed owner's absence. |
| after the machine was destroyed | no loss | None, and no operation failed. Append p50 12, p99 53, p99.9 119. |
| the slowest append then | 2,000 | **2,114** |
| three copies again | unaided | 232 s after the loss, of which 65 were grace. The last 0.5% came just after the load had ended. |

- One hot stream was seen to be copied from its start again, under a later plan, some 700 s into the wave. Why was not found.
- With nearly everything at factor 3, and before the loss, append p99 was 40 to 50 and a machine's two cores were 60% busy.

## About ten machines

Each node has the load that it has at full size. The phases were shortened: 60 + 60 + 120 + 60 s in run 2, and 60 + 40 + 200 + 50 s in runs 3 and 4, which then
cut off one zone and one registry member for 95 s. Runs 2 to 4 had 12 + 3 nodes (`--scale 0.0857`) and one-core registry members; in 2 and 3 the nodes had differing JVM flags, to compare them.

| run | commit | cores | append p50, p99 before | in the wave | what happened |
|---|---|---|---|---|---|
| 1 | 2563099 | 1 | failed | | Nine nodes. [Retries kept the cluster down](../bugs/retries-keep-a-cluster-down.md) from the first seconds. Stopped after 2 minutes, with no report. |
| [2](machines/2-one-core.html) | bdbe09e | 1 | 88, failed | 272, failed | Three nodes never recovered from the cold start: they went on serving reads that the clients had given up. 28 million operations failed. Every check held. |
| [2](machines/2-two-cores.html) | bdbe09e | 2 | 5.4, 42 | 16, 150 | No failure. The wave took 231 s, and outlasted the load. The hot streams' tails fell 9 s behind. |
| 3 | 0a522d6 | 1 | about 80, failed | | Two nodes never recovered. Stopped before the wave had ended, with no report. |
| [3](machines/3-two-cores-zone-lost.html) | 0a522d6 | 2 | 5.3, 38 | 13, failed | [Compaction starved](../bugs/starved-compaction.md), and 12 million operations failed. Every check held. |
| 4 | 12f4588 | 1 | about 35, 180 | about 120, seconds | Recovered from the cold start within a minute. In the wave, deliveries to a hot stream's tails failed. Stopped before it had ended, with no report. |
| [4](machines/4-two-cores-zone-lost.html) | 12f4588 | 2 | 6.7, 41 | 9.8, 87 | No failure until the zone was lost. Every check held. |

Runs 2 and 3 were of work in progress; the commits given are what it became, and include a few other changes. **Losing the zone**, in run 4: the streams with their only copy there failed, as they must. So did one of the two hot streams, which
250 s into the wave was still being copied. Of 650,000 appends to the wave's other streams, 9 failed. Repair began after 65 s.

## 140 processes on one machine

At d589dfd, on 20 cores of a 32-core machine that other work was overloading: 128 MiB heaps, the serial collector and the first compiler only; 100,000 streams and 1,100 appends/s. They
started in 30 s and took 20 GiB. A node had about 35 sockets. Taking every stream to factor 3 took 160 s, in which the processes starved: the median append took 10 s, and 3,853 operations failed. Every check held.
[Report](machines/1-140-processes.json), [plots](machines/1-140-processes.html).
