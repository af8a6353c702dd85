# A wave on 1,000 nodes

**The questions.** Does a wave onto new nodes end among 1,000 real processes, where [the last one](full-size.md#1000-nodes) did not? Is a lost machine then repaired, and is everything read back? How many peers, how much memory and how much idle processor time does a node have there?

One machine cannot answer them, since 1,000 nodes need 300 GB of memory and 50 cores at rest. The simulator shows such a wave ending, but its registry and its sockets cost nothing.

## The run

`workloads/many-nodes.json` ran once through `bin/many-machines`, at `a5b2bf06`, on 276 cores, which was all that we could have. The last attempt had 560 for its nodes.
Thirty virtual machines of eight cores each ran 32 to 34 nodes, so **a node had a quarter of a core**. The 20 new nodes were on 20 machines. Three machines of four cores ran the registry, and six ran the load.

To fit, the nodes had 480 MB of heap, only the quick compiler and no warm-up. The load was 2 million streams, 10,000 appends and 1,000 reads a second, and 10,000 tails. A first loading that we cut off by mistake had left about a million more streams, which nothing used.
The hosts stole 10% from the median machine and over 60% from the worst, and a runner's lag p99 was 36 to 89 ms, so no latency here settles anything. [The summary](runs/machines/16-a-thousand-nodes.txt) has five of the six runners, since the first had not ended.

**The run failed.** No event was found lost, forked or out of order among the 2.8 million that were read back. But the wave did not end, the cluster did not recover from the loss of a machine, and not everything was read.

| | |
|---|---|
| The wave of 40,000 streams onto the new nodes | It ended after about six minutes. |
| The wave of all others | Both together had moved half after about 190 s, 90% after 250 and 99% after 300. We cancelled it after 480 s, with 6,245 streams left. |
| Appends during the 325 s of load | None failed. The p99 was 256 ms before the wave and 844 in it, and a bare round trip's was 92 and 134. |
| One machine, with 34 nodes, was then destroyed | About 200,000 replicas were to be repaired, and roughly 300,000 moves were made. Nearly 2,500 of the 100,000 streams that were then tried took no append in time. Four of four that we tried again, four minutes after the loss, could not be read. |

| the median node | at rest, before the load | at the wave's end | four minutes after the loss, with no load |
|---|---|---|---|
| peers that it had dialled | 16 | 25, and up to 719 for a new node | about 95 |
| frames that it sent to peers each second | 68 | 330 | 720 |
| share of a core | 6% | 11% | 15% |
| resident memory, MB | 244 | 235 | 252 |
| idle share of its machine | 57% | 21% | 8% |

## What it showed

**1. The registry built one table again and again.** For four minutes the wave went in bursts, at 1,000 streams a second and then 20,000. In the stalls the registry's query threads used 68% of a core while commands got 10%, and the nodes were neither paced nor refused. They were waiting for work.
Over half of those threads' samples were in building the slot table of the wave onto the new nodes. It was thrown away whenever any node's health changed, and commands waited while it was built. Most of the rest went into sorting all 1,000 nodes again for each node that a sender avoids.

The table is now kept until one of its own nodes comes or goes, and avoiding a node needs no sort. In one process with 1,000 nodes, where another node's health changes before each request for work, a request took 15.2, 15.0 and 15.2 ms of processor time before, and 0.57, 0.46 and 0.40 after. The two ran side by side, and gave the same answers. **The fix has not run on machines.**

**2. The last streams were those of one machine**, which lost 63% of its time, so that each of its nodes had under a tenth of a core. They kept losing their links, and moved about ten streams a second between them.

**3. Pings are a load that does not end.** Repair and the passing over of slow nodes gave every node four times its peers, and a node pings each of them about six times a second. On a machine of its own that is 3% of the packets of Hearthline's load. Here it came to 700,000 frames a second through tunnels, and the machines stayed 92% busy after the load had ended.
Each node then lost three peers a second. The streams that stopped, as far as the runners named them, needed a member on a machine that was also losing half its time, or on one of a few others whose nodes were failing hundreds of elections. We did not trace a single stream to the end. Peers at rest are [now pinged less often](few-peers.md) once there are many, which has run only in the simulator.

## Wrong guesses

- **That a quarter of a core would do**, since a node at rest had used 5%. The machines were 97% busy in the wave.
- **That the end of the run could read every stream with `export`.** Twenty of them, beside the repair, read 200 streams a second in all, and added to the overload that the last check then met.

## The second run

**The questions.** Now that [lateness makes no more work](lateness-makes-no-work.md), do the same 1,000 starved nodes end their wave, and repair the loss of a machine under load? If a stream stays unavailable, why?
Forty-eight nodes on one machine did not show the first run's failure, so only the same 30 machines can say.

**The question for a third run.** Do the wave's stalls and failed appends go with their fixes? Both need the load and all 1,000 nodes.

Both runs had the machines, the JVM's options and the load of the first, with one connection from each runner to each node. The second ran at `9c322fe9a`. The third ran at `dba179b8c`, which also has other changes to waves, and its hosts stole less.
So the difference between the two is not that of one change. Their summaries are [here](runs/machines/a-thousand-nodes-second.txt) and [here](runs/machines/a-thousand-nodes-third.txt).

**Both ended their waves and their repairs, and every check held.** No stream stayed unavailable, so there was none to trace. **But appends suffered more in the wave than in the first run, and some failed.**

| | first | second | third |
|---|---|---|---|
| s for the waves of 2 million streams | not ended after 482 | 267 | 158 |
| s until half had moved; 90%; 99% | 190; 250; 300 | 110; 175; 205 | 70; 95; 110 |
| append p99 before the wave; in it, ms | 256; 713 | 291; 1,622 | 66; **2,327** |
| appends that failed in the wave | 0 | **226** | **178** |
| stolen from the median machine in it, % | 9.5 | 7.7 | 5.0 |
| the runners' lag p99 in it, ms | 71 | 18 | 19 |
| streams that lost a replica with one machine of 34 nodes | about 200,000 | 210,783, under load | 175,506, under load for the first 19 s |
| s from the loss until all were repaired, with 60 of grace | never | 105 to 114 | 74 to 83 |
| moves for that repair | roughly 300,000 | 210,783 | not counted |
| operations that failed after the loss | nearly 2,500 | 0 | 0 |
| slowest append to a stream at factor 3, ms | | 4,260 | 864 |
| events read back | 2.8 million, and not all | 7.1 million | 3.1 million |

With so much stolen and such a lag, no latency here settles a target.

| the median node after the repair, with no load | first | second |
|---|---|---|
| frames that it sent to peers each second | 720 | 305 |
| peers that it lost each second | 3 | 0.01 |
| share of a core | 15% | 10% |
| idle share of its machine | 8% | 31% |

**Where the second wave's time went.** The machines were over 90% busy whenever moves were made, so the limit is their processors, at about 22,000 streams a second or 90 s in all. The median sender was held by its own pace for 6% of the time, by its targets for 2% and by the registry's commands for 0.2%.
For about 65 s the nodes [waited for the registry to find them work](bugs/work-is-found-for-nodes-that-have-left.md). The last 1% took a minute, and its status named only streams that needed a slow node. The third wave had no such stall. Its last 15 streams stood still for about 30 s, and ended before we could look at them.

### What is still wrong

**The start of a wave overloads these machines.** In the third run the median append took 594 ms in the wave's first ten seconds, while only 180 streams a second were moved. The 33 nodes of a machine all begin at once, in code that they have never run, and each sets its first pace as if it had cores of its own. That is a guess, since no node was profiled.

**The failed appends that the runners named were all to streams that were moving onto the 20 new nodes**, apart from refusals in the first second of the load. They ended "unknown", since those nodes did not answer. Each has a quarter of a core and hundreds of senders, and the registry listed such a node as down about a dozen times in each run.

- **A wrong guess.** We thought that the longer limit until a peer is down had let senders begin moves with targets that were already late. It had, and that is mended. But the third run failed nearly as many.
- **It may still be a cost of that limit**, since the first run failed none, or of a wave that runs two to three times as fast. No run tells those apart.
