# Rehearsing the full-size run

**The questions.** What would stop `hearthline.json` on 140 + 20 machines, the upgrade of everything through faults after it, and 1,000 nodes on the same machines? Are two cores enough for a node?
Where does an append spend the half of its p99 that [is outside the node](separate-machines.md)?

One machine cannot answer them: it has no network between its processes, one disk for all, and no way to lose power.

**The smallest cluster that answers them** is scale 0.1: 14 nodes and 3 that join, so that a node has its full dozen peers, with 256 client connections each, as at full size. Later questions needed only 7 + 3.
Disks were capped at 125 MiB/s, and caches were dropped. The machines are virtual, on shared hosts, and up to twice as fast as each other. Their packets pass through a tunnel that uses their own cores.
Each figure is from one run, and each run had other machines, so **the rows cannot be compared to judge a commit**. Times are in ms.

## The runs

Every check held in every run.

| run | commit | nodes | runners | wave, s | append p99 before, in and after it | p99.9 in it | failed in it | stolen in it, from the median machine |
|---|---|---|---|---|---|---|---|---|
| 1 | `70ac8b2b` | 14 + 3, two cores | 4 | 290 | 60, 142, 102 | 479 | 5,916 | 5.8% |
| 2 | `dbdee846` | 14 + 3, four cores | 8 | 188 | 31, 32, 26 | 70 | 0 | 4.7% |
| 3, with short phases and one runner missing | `00ccc123` | 7 + 3, four cores | 4 of 5 | 84 | 36, 52, 17 | 100 | 0 | 4.2% |
| 4, with short phases | `f4326a97` | 7 + 3, four cores | 4 | 83 | 28, 37, 23 | 65 | 0 | 4.6% |
| [5](runs/machines/11-ten-machines.html) | `1abd113b` | 7 + 3, four cores | 5 | 108 | 33, 30, 23 | 63 | 0 | 5.2% |
| [6](runs/machines/12-seventeen-machines.html) | `1abd113b` | 14 + 3, four cores | 8 | 122 | 32, 58, 44 | 129 | 0 | 9.3% |

**Two cores are too few.** Seen from their hosts, the median machine was 84% busy and the busiest 98%, before the wave. A hot stream's owner fell behind, and its clients refused the 5,916 appends.

**The limits on latency are not met on four cores either.** Runs 5 and 6 are of the unchanged file. Both are past our bound of 5% stolen, so they settle little. Two machines of run 5 were replaced beforehand as starved.

| | limit | run 5 | run 6 |
|---|---|---|---|
| the wave, s | 120 at scale 0.05; 300 at full size | 108 | 122 |
| append p99 in it; over the `wave` phase | 20, and 1.25 B | **30.3**; **28.8** | **58.4**; **44.8** |
| B, the p99 after it | 10 | **23.3** | **43.5** |
| p99.9; the slowest | 100; 2,000 | 63; 140 | **129**; 272 |
| each hot stream's p99 | 20, and 1.25 times its B | **23.6**, 13.2 | **94**, **47** |
| delivery; read-page p99 | 50 | 27; 37 | **73**; **58** |
| limits missed, of 37 | | 4 | 18 |
| p99 inside the nodes; inside the best and the worst | | 16; 6 and 25 | 30; 9 and 67 |
| p99 of a bare round trip | | 12.1 | 15.5 |
| nodes' machines that lost 15% or more | | 2 of 10 | 7 of 17 |

Run 5 has a higher p99 than [the earlier run of that size](separate-machines.md), 30 against 21, and a third of its p99.9. Run 6 is worse than run 2, with twice the stolen time and a wave half again as fast.
**We cannot tell the hosts' part in that from the code's.** Nodes do send a third more frames to their peers before the wave than in run 2, now that all three witnesses are asked. [Alternate runs](#the-code-or-the-hosts) did not settle it either.

## Outside the node is one round trip

Beside the load, each runner's machine exchanged 64 bytes with a trivial echo program on four of the nodes' machines, 25 times a second.

| run 2, p50 and p99 | before the wave | in it |
|---|---|---|
| an append, at the client | 7.0, 31 | 8.6, 32 |
| the runner's lag, in the latest runner | p99 8.8 | p99 5.8 |
| **a bare round trip** | **1.8, 11.5** | **1.8, 13.0** |
| inside the node | 3.9, 13 | 5.0, 18 |
| of which its own flush | 0.8, 5.8 | 1.0, 8.1 |
| of which its peers, which is a second round trip and their flush | 2.8, 10 | 3.7, 14 |

So the network alone has a p99 above the 10 ms that B is allowed, and an append crosses it twice. It was not routing, since there was no redirect before the wave and 1% in it. The runner's collector took 1.4% of its processor time.

**The p99 is set by the two to four machines whose hosts steal 15 to 35% for minutes on end.** Inside those nodes it was 31 to 44, and inside most others 7 to 20. Which machines they are changes during a run.
A busy loop sees almost nothing stolen, so our earlier test for starved machines was useless. A loop that sleeps a thousand times a second sees up to 14%, but of the ten machines that it passed for run 3, five later lost over 20%.

**Packets and flushes are the load.** A four-core node had 22,000 packets and 1,100 flushes a second. The kernel took 30% of the machine and user code 9%, and the tunnel took more than the JVM.

**The hot streams' p99.9 is the tunnel's.** In run 3 their runners saw stalls of 100 to 190 ms, a few times a minute, which the nodes' histograms did not. The bare round trip between the same two machines stalled in the same seconds, and others did not.
The tunnel carries all of a pair's traffic in one TCP connection that uses BBR, which every ten seconds keeps to four segments in flight for 200 ms. We infer that this is the cause, since a hot stream sends 27 MB/s to its runner. We did not change the tunnel to prove it.

## What was tried

| | result | |
|---|---|---|
| The client delays its TCP acknowledgements | Three runners with it sent 11,100 to 11,300 packets a second, and three beside them 14,700 to 14,900. Their latencies did not differ. | Kept |
| It also acknowledges every third frame at once, in case the delay caused those stalls | Five runners took turns at no delay, the delay, and this. Of 300 seconds each, 21, 26 and 60 had an append over 45 ms. The guess was wrong. | Dropped |
| Keeping every core awake with a loop of the lowest priority, since the stolen time comes with wake-ups | In three turns of 20 s, p50 and p99 were 14, 36; 14, 38; 15, 58. Between them they were 5.5, 12; 7.2, 26; 9.2, 34. The bare round trip's p99 doubled. A host's own work for a machine seems to count against its cores. | Dropped, and a node should not poll either |
| Twice the runners | With 7,500 appends/s each, the latest runner's lag p99 was 21 to 25. With 3,750 it was 5 to 11. | Kept |

## Everything to factor 3, through faults

Runs 2 and 4 went on with `wave start --all --factor 3`, and the faults of `hearthline-faults.json` from outside. A power cut, which drops unflushed writes, was added while the node's streams still had one copy.

| | limit | run 2 | run 4 |
|---|---|---|---|
| the other 87% of the streams, s | 900 | **940**. The last 6% took 200. | 500 |
| operations that failed meanwhile | | **37,165** | **20,094** |
| the slowest append, and delivery, at a power cut after the upgrade | 2,000 | not done | 1,065 and 1,237, and none failed |
| the slowest append after the registry's leader was killed and a machine destroyed | 2,000 | 975, and none failed | 991, and none failed |
| repair of that machine's replicas, which outlasted the load | 120 s | 742,000 at **2,500 a second**, and at 20,000 with no load | 619,000 at **3,700 a second** |

- **In run 2, 36,400 failures were from slow repair.** A new node was wiped, and 200 s later its hot stream and 14,000 others still had two copies. The file then kills their leader for 30 s.
- **The other 750** followed the power cut, and those that we looked at were deliveries over 30 s late. Their events were from just before the cut, the node was away for 20 s, and it may put off resumed subscriptions for 10 s more.
- **In run 4** the wiped node was repaired in 80 s. The failures came with the early power cut: we then copied the node's data to a larger disk, which kept it away for longer than the clients' deadline.
- Most nodes ended with 8 to 12 GiB. One that held both hot streams had 16.5.

## Seven nodes on a machine

`many-nodes.json` at scale 0.05 had 49 + 3 nodes on ten machines, at `00ccc123`. After the wave, one machine lost its power, the registry's leader was killed, and another machine was destroyed. Every check held and nothing failed.
The wave took 38 s at a p99 of 489, with seven compilers at work on four cores. The slowest append took 4.0 s in the wave, 2.1 s after the power cut and 2.2 s after the loss.
With the load over, a node used 4 to 7% of a core and 460 to 630 MB. In its first minute it used 20 to 45%, so idle use must be read last.

## What would have stopped the full-size run

| found | done |
|---|---|
| A runner took 42 s to touch its heap, missed the start by one second, and gave up. | It touches half as much, and may join in the first third of a warm-up. |
| A run hung on loopback. We guessed that runner 0 had missed its start, which was wrong. It had counted the new nodes in one node's view, taken their names from another's older one, and so failed to start the wave. The others then waited ten minutes. | A runner's view never goes back. The others wait 150 s. A runner has a time limit, at which it logs its threads, and every other wait in the script has a bound. |
| Runner 0 read every node's metrics each second, and each runner asked the registry about a wave 40 times a second. This was found by reading. | Nodes take turns, 20 a second. The other runners ask less often, the more they are. |
| The script could not start a server again after a fault. | The step `start`. |
| A client pings each silent node on which it has subscriptions four or five times a second. With 1,000 nodes that would be 50,000 packets a second for a runner. This is arithmetic. | Not changed. `many-nodes.json` has few subscriptions. |

## The code or the hosts?

**The question.** Did the changes from `70ac8b2b` to `1abd113b` make append p99 worse on separate machines, or was that the hosts?
Only alternate runs on the same 7 + 3 machines can say, since one machine has no network whose cost grows with the frames sent.

**No regression shows, but these runs cannot rule one out.** Every complete run is past our bound of 5% stolen. The old build alone gave 42 and 116 in the wave on the same machines, which is far more than the gap between 21 and 30.

The servers took turns under the load generator of `1abd113b`. The workload was `hearthline.json` at scale 0.05, with the same rates, active streams and tails, but a third of the streams at depth 0.3.
Its phases took 40, 25, 65 and 20 s (40, 25, 40 and 25 in run 1). Disks were capped at 125 MiB/s, and caches were dropped.
Three starved machines were swapped out after run 3, for ones that booted during it, so compare runs 1 to 3 with each other, and 4 with 5. Times are in ms.

| run | servers | wave, s | append p50, p99, p99.9 before it | in it | after it | failed | stolen before, in and after, % | generator's lag p99 before, in and after | bare round trip's p99 before and in | peer frames/s before |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | old | 62 | 9.7, 31, 52 | 10.8, 42, 81 | (11.1, 44, 75) | 0 | 9.8, 8.4, 9.7 | 10.4, 10.0, 13.1 | 15.3, 19.1 | 20,900 |
| 2 | new | 54 | 14.9, 45, 61 | 18.0, 73, 120 | 14.7, 53, 84 | 0 | 7.8, 11.7, 12.7 | 17.3, 31, 19.6 | 24, 37 | 26,400 |
| 3 | old | 93 | 13.0, 36, 174 | 15.3, 116, 206 | (19.6, 173, 246) | 0 | 8.8, 12.0, 11.3 | 5.1, 5.0, 4.9 | 12.1, 15.6 | 19,300 |
| 4 | new | 63 | 9.5, 24, 35 | 11.1, 40, 105 | 8.3, 39, 72 | 0 | 7.6, 7.1, 6.3 | 6.4, 4.1, 3.3 | 11.6, 10.2 | 33,700 |
| 5 | old | 52 | 11.0, 35, 68 | 10.5, 43, 81 | 7.0, 32, 55 | 0 | 4.1, 5.4, 3.0 | 12.7, 15.0, 11.3 | 15.7, 19.9 | 25,200 |
| 6, incomplete | new | 41 | 7.2, 24, 54 | 7.4, 28, 68 | 7.2, 22, 56 | 0 | 1.7, 4.8, 2.6 | 3.5, 3.1, 4.3 | 10.2, 9.8 | 36,500 |

Figures in brackets include part of the wave, and run 3's wave outlasted the load by 8 s. Every check held in runs 1 to 5.
**Run 6 cannot be compared.** We set the start only 17 s ahead, and one runner missed it, so the load was 14,800 appends/s and not 19,100.

- The new build was worse than both its neighbours before the wave in run 2, where the bare round trip was worse too. In run 4 it was better than run 5 before the wave, level in it, and worse after it, though its round trip was the quicker.
- It sends about a third more peer frames in both sets. The round trip shares their tunnel, so it is not a measure of the hosts alone.
- The p99 of 21 came from `7dd8ef1b`, which was not run here.
- **One preload of seven failed, and the cause is not fixed.** Every runner sets the default factor as it starts to load. One was refused with "a later change to the default factor was made while this request was on its way", and gave up. We wiped the cluster and loaded run 6 again. With 64 runners this should be likelier.
