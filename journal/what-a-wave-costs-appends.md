# What a wave costs appends

**Problem.** At a twentieth of Hearthline, a wave took the append p99 from 5.5 to 11, where the limit is 2 more than B, the p99 after the wave. Nobody knew what held the slow appends. Times are in ms.

## How we looked

Every process wrote a trace into a mapped file, on one clock: each append at the load generator and at its leader, each long turn of a loop, each flush of a journal, and each other operation on a file.
Appends were joined by stream and position. The collector's and the compilers' logs were laid beside them. The code is in [variants/wave-probes.patch](variants/wave-probes.patch).

The runs were of `hearthline.json --scale 0.05 --connections 256 --drop-caches` on a quiet 32-core machine. Except under "What it gave", they had the full traffic but only three or four tenths of the streams, so a wave took 30 to 45 s.
A short wave overstates the harm of its first seconds. Each row is one run, unless it says otherwise.

These are the means of the appends between the 98th and the 99.9th percentile, for streams that are not hot, before any change. The host stole 0.1%, and the load's lag p99 was 1.3.

| | the load's lag | to the leader | loading | until the flush begins | the flush | back to the loop | witnesses or followers | to the client |
|---|---|---|---|---|---|---|---|---|
| In the wave | 0.6 | 2.4 | 0.1 | 1.5 | 1.3 | 0.8 | 2.6 | 1.0 |
| After it | 0.8 | 0.7 | 0.0 | 1.3 | 1.3 | 0.2 | 0.8 | 0.5 |

**The added time is spent waiting for loops**, at each of the turns that an append passes. The flush took no longer, and no append to speak of waited for a load or an election. A node's own timing misses the way in and the way out, which are about half of it.
The loops were 50 to 60% busy with no wave, and those of the hot streams 80%. A third of their time went into `send`.

## The causes

**1. The spacing of turns.** The wave's compilers, registry and storage threads took the machine from about 46% busy to 54 or more. `Linger` turned that into up to a millisecond between turns, with a dozen cores idle.
These variants took turns, 310 ms each, at an even 2,400 streams a second, in two runs. The wave's first 4 s are left out.

| | p50 in the wave | p99 in it | B |
|---|---|---|---|
| As it was | 4.0; 3.8 | 10; 9.7 | 8.7; 5.1 |
| No spacing | 2.7; 2.6 | 44; 6.7 | 5.4; 5.7 |
| That, with deliveries 4 ms apart | 2.6; 2.6 | 8.1; 7.4 | 5.0; 5.3 |
| That, with moves and seals in slices a quarter as large | 2.7; 2.6 | 8.9; 7.8 | 5.8; 4.7 |
| Turns 0.2 ms apart, and deliveries 4 | 2.9; 2.8 | 8.5; 9.8 | 6.2; 4.5 |

The 44 is one stall that fell into that variant's turns. **Chosen:** the spacing on a large machine now stays near nothing until few cores are idle, as the chance of a queue does. Machines of up to four cores are unchanged. What it costs a crowded machine of 8 to 32 cores in processor time was not measured.

**2. Cold code.** At that even pace the p99 of each 3 s fell from 60, 27 and 11 to about 6 after half a minute, beside a B of 4.8. So warm code keeps the limit at that pace. In a wave's first 9 s an old node threw away compiled code 110 times, and compiled 280 methods.
The warm-up could also be late: it counted the idle share of the three cores that a local node is told of, and so waited while ten were idle. It now counts the machine's. That was not timed by itself.

**3. An uneven pace.** By feedback the wave sat near 700 streams a second for 12 s, and then ran at 4,400. Once busy streams went first, their length was also taken for that of all streams, and the pace reached 6,400 to 7,800. We infer that from the rates, which match the floor's upper bound.
A node now aims to end in 105 s, and passes that pace only while its waits have risen by under a third of the margin. It no longer takes the first streams for typical. Long copies of busy streams go before other work.

**4. The collector.** For 15 ms after a cycle's mark or relocation begins, a leader's appends had a median of 7 and a p99 of 16 to 28. That is 1% of the time in a wave, and 0.6% after it. Without the appends near any node's cycle, the wave's p99 was 0.5 to 0.9 lower. Nothing was changed.

**5. The shared disk.** With the data in memory, the wave's p99 was 7.1 and B was 3.5, against 9.8 and 5.4. So the disk raises both, and explains under a millisecond of the gap.

## What it gave

**The target is missed.** These two runs had all the streams, and phases of 26, 8, 122 and 16 s. The probes were on. At most 0.2% was stolen, the load's lag p99 was 1.2 and 1.3, nothing failed, and every check held.
They were not run in turn with an older commit, and include that day's changes to the journal, the sockets and the order of streams. Earlier runs of 8f5231ee had a p99 of 10.4 to 11.0.

| the wave, s | p50 in it | p99 | the hot streams' p99 | p99.9 | B | limits missed, of 37 |
|---|---|---|---|---|---|---|
| 110 | 2.7 | 8.5 | 8.7; 9.5 | 20 | 5.4 | 6 |
| 99 | 2.7 | 10.2 | 11.3; 11.1 | 38 | 4.8 | 6 |

- **The pacer still does not keep its limit, and its pace is not even.** Hardly any stream was promoted in the first 25 s, while the busy and long ones were copied. The aim then rose to make that up, and the wave ran at 4,000 to 5,200 streams a second with a p99 of 8 to 12. At 2,400 and warm, the p99 was 5.7 to 7.5.
  An estimate of the bytes that are left, which the registry does not give, would let the aim be even. The margin of 1.5 ms inside a node is also about twice what the limit allows there.
- Giving long copies the most weight did not bring the hot streams early: the one that changed its leader did so after 64 and 71 s. Since it also held the short streams back for those 25 s, that weight was taken out again.
- Each run had one or two stalls of 55 to 170 ms. One was in a node, 3 s into the wave. The other began in the load generator. Neither was traced further.
- Disks held to 125 MiB/s, `bench` and a wave of 90 s were not run.

## In turn with the release

After that weight was taken out, the merged code ran three times in turn with 8f5231ee. [The figures](../docs/performance.md#a-twentieth-of-hearthline) show **no gain at the p99, and a loss beyond it**: 29.1, 13.2 and 9.3 against 9.6, 9.1 and 11.3, with a p99.9 of 131, 68 and 21 against 16 to 19. The waves were also 40% longer, B was 0.8 higher, and an append cost 7% more. Only the median fell. The host stole 3.6% in the worst run, but nothing in the second.

So the gain of the spacing, which was measured within one run, did not survive the merge, or was paid for in stalls. The stalls of 55 to 170 ms above were a warning that we did not follow up. Nobody has isolated the cause. Many changes lie between the two commits, and these could each stall appends:

- Active streams are moved first, while the code is cold, and each such move holds up live appends.
- Each node now saves its age clock every 5 s, which is one more flush of the shared disk.
- A shared socket is not read while it waits for a mark.
- A pause of 200 ms now begins takeovers, and a busy node may be demoted.
- Erasure, the feed's hooks and the new admission were never timed on this workload.

The next step is to trace the stalls with the probes, or to halve the range of commits.

## The second round

The probes now also take a stalled thread's stack, in the nodes and in the load generator. A p99 is kept if under 30 ms in every 3 s of appends are over the limit, so we counted that *excess* for each 3 s. After a wave it is 6 to 9.
There were 18 runs on the quiet machine, one for each variant. The host stole much in seven of them, and we quote no latency from those. Twelve had four tenths of the streams and a wave of about 42 s. Six had all the streams, and only the wave's first 37 s.

### The stalls

| stall | cause | what was done |
|---|---|---|
| 70 to 800 ms, about 7 to 12 s into the wave, on all nodes at once | The load generator's. In the two runs that caught it waiting, its threads stood in `shmem_fallocate`: its heap had outgrown the 1.9 GB that were touched at its start. | `workload` touches 4% of the memory. That mends the measurement, and not the store. |
| 20 to 43 ms at the wave's start, and about 7 every 5 s | `ActiveFirst` went through all active streams in one task. | It takes 256 at a time. |
| 2 to 24 ms | A loop took in a page of 512 streams at once. | A wave that is in no hurry asks for 128. |
| 2 to 3 ms in every tick, for a minute | A node was demoted in a calm cluster, since idle new nodes lowered the median, and `DemotedRows` then searched its rows. | [The rule was changed](demotion.md). One of the six later runs still demoted a node, on a disturbed host and with feedback off. |
| 175 ms, once in 18 runs | A hot stream waited to be written as it changed its leader. | Nothing. |

Waves that kept a moderate pace had 0 to 9 takeovers and lost no peer. The nodes' safepoints were under 10 ms where we looked. We saw nothing of the age clock or of shared sockets, but did not switch them off.

### The pace

The pace is now the work that is left over the time that is left (`WavePace`). A shard that has fallen behind passes its even pace by at most a quarter. Its own aim no longer limits what it grants its peers, or no hot stream could be copied quickly to an old node.

**The first form failed.** It kept one mean length for active streams and one for idle ones. But the busiest streams are also the longest, so the first few made the estimate several times too high.
With feedback off, the cluster then copied 260 to 320 MB/s, and the p99 was 54 to 156. The lengths of active streams are now counted one by one, since they are in memory anyway.

That failure showed what is cheap. Once its bytes were gone and its code was warm, **2,300 streams a second had an excess of 10 to 40**, which is about the limit. The active twentieth of the streams holds most of the bytes, and a byte costs a loop about 1.6 ns at each end.
So an even pace still moves few streams in its first 25 s, and copies 100 MB/s then. In the one undisturbed run with all the streams, the excess of that phase was 10 to 170, and 450 to 880 in the first 3 s of work.

### The first fifth

The two hot streams take 85% of the appends to the wave's streams, so nine tenths within a fifth means both of them within 22 s. One has about 310 MB and goes to three new nodes. With 2 s to begin and 3 to store and promote, its node must send 55 MB/s, and 6 more for what is appended meanwhile.
Neither a disk nor a link limits that. But it takes a tenth of a loop that is 80% busy already. Busy streams of over 16 MiB now get eight ninths of a shard's budget, and up to 64 MiB/s. In two disturbed runs the one that changes its leader did so after 26 and 25 s, where it took 64 to 71.

### The compiler

The servers now run with `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`. An old node threw away compiled code 8 times in a wave, against about 210. At an even pace, the first 3 s had a p99 of 17 against 40, and the wave 11 against 15, in one run each.
The loops used 3 to 10% more at Hearthline's load. Three nodes at 150,000 appends/s served 24,700 and 24,300 appends a CPU-second with the flags, and 25,600, 23,900 and 24,800 without, on a shared machine with up to 2.5% stolen. Their p99 was 19 and 27 against 9 to 16, so that deserves a quiet run.

### In turn with the release again

**Both targets are still missed.** In [three whole runs](runs/performance-before-0.4.0.md#a-twentieth-of-hearthline) the p99 was 7.9, 7.7 and 10.0, against limits of 6.7, 7.2 and 7.2. The release had 27.3, 19.8 and 9.9, and the first of those lost 3% to the host.
The stalls are gone: the slowest append took 55, and the p99.9 was 14 to 20. Nine tenths of the appends were at factor 3 after four tenths of the wave in two runs, and after six tenths in the third. The hot streams came later than the 22 s that their pace aims at. We suppose that feedback held them back.

These runs hold all of that day's changes, the deliveries in rounds among them, so they do not show what the pace gains by itself. An append costs 11% more processor than in the release, where it was 7% before, and the compiler's flags are the likely cause of the rise.
Two waves ended 18 s before their aim, and the one that did not had the lowest p99. So the next thing to try is that a node does not pass its aim under load. `bench` was not run with the new pace.

### What stood in the way

- **The loops of the two hot streams are 90 to 94% busy in a wave**, and 73% of the appends that were over the limit were theirs. No single task holds them up. Half of a loop's time is system calls, and a third is `send`.
- **The first 3 s of work** use half of the whole wave's allowance or more. [A slow start](variants/wave-probes.patch) over 10 s did not help, though both of its runs were disturbed.
- **Nodes still pass their aim** when their own waits have hardly risen, and copied up to 250 MB/s together. Forbidding that under load would cost `bench` over half its pace. It was not tried.
- **The collector** delays a node's appends for 0.8 to 1% of the time. With 1.5 GiB of room for each loop and no proactive cycles, that was 0.4%. It was not taken, for the memory that it costs.
- An ahead-of-time cache was not tried.

## The third round

**The limits held in two runs of three, so the target is still missed, by 0.03 ms on one hot stream.** `e4aa7bd17` ran in turn with the release, with phases of 26, 10, 122 and 16 s. At most 0.1% was stolen, the load's lag p99 was 1.05 to 1.30, and every check held.

| | `e4aa7bd17` | `8f5231ee` |
|---|---|---|
| the wave, s | 117.5, 116.1, 117.1 | 76, 84, 62 |
| append p99 in it | 5.7, 5.7, 5.7 | 9.7, 8.0, 107 |
| B | 4.4, 4.4, 4.3 | 4.5, 4.7, 4.6 |
| the first hot stream's p99, and its limit | 5.82 of 6.02; **5.98 of 5.95**; 5.73 of 5.94 | 11.3 of 6.0; 8.9 of 6.4; 130 of 6.2 |
| limits missed, of 37 | 0, **1**, 0 | 6, 6, 23 |
| delivery p99 in the wave | 21, 21, 21 | 12, 9.5, 122 |
| % of appends at factor 3 after a fifth; after two fifths | **3, 2, 2**; 74, 96, 96 | |
| appends a CPU-second, after the wave | 1,960; 1,934; 1,992 | 2,072; 2,079; 2,063 |

### What each change gave

**None was timed by itself three times.** These are single runs with the probes, and several other runs were spoiled by the host.

| change | evidence | price |
|---|---|---|
| A loaded shard eases in over 8 s, rests between its questions to the registry, and surveys more slowly | The excess of the first 6 s fell from 1,198 to 55, in two runs that also differ in the delivery gaps and the heap. Slowing the pace alone, on a disturbed host, had only halved it. | 5 s of the wave, so a shard may now catch up at 1.5 times its even pace. |
| Deliveries up to 20 ms apart on a loaded loop in a wave | Gaps of 4, 12 and 24 ms took turns within one run. 4.2, 3.7 and 2.6% of appends took over 7 ms, and the p99 was 12, 13 and 9.8. | The delivery p99 in a wave is 21, against a limit of 50. |
| 2 GiB of room a loop, and no proactive cycles | Appends near their leader's collections fell from 0.8 to 0.3% of all. | Up to 1.25 GiB a loop. `bench idle` was not run again. |
| The compiler speculates again | Loops used 5.1 to 5.2 cores before a wave, against 5.5 to 5.6, in two runs each. The first seconds' excess was 1,306 against 1,215. | The compilers take 0.4 cores more in a wave. A failover was not timed. |
| A loaded shard never passes its aim | Not isolated. | `bench` was not run, and its wave should now take nearly two minutes. |
| Hot streams at 48 MiB/s, not 64 | Not isolated. At 64, two runs had a p99 of 7.0 and 6.1, and most of their excess came at the peak of copying. | |

The longer gaps also lowered the p99 after the wave, from 5.0 to 4.2. They apply only in waves, since at other times appends are within their limit and subscribers should not pay. So part of the narrower distance to B is bought from deliveries.

**The first seconds were not the copying.** Every node surveyed its streams, asked the registry about all the active ones, and filled its queues with thousands more, all at once and in cold code.
That and its compiling took the machine from 14 busy cores to 22 to 24, and every loop then fell behind. The loops' own work for the wave was only a few percent.
[The probes](variants/wave-probes.patch) are those of the second round, with a view of each second added that was not kept.

**Two faults came with catching up faster.** The pace sprinted in a wave's last seconds, which `WavePaceTest` caught. The cure for that then threw when a refund had made the work done negative, which seed 956292 caught after the runs above.

### What stands in the way

- **The hot stream that goes to a new node.** Its B is 4.0 there, on a nearly idle loop. On its old node it has 4.9 to 5.4 before any wave, so only a millisecond is left for the 37 to 49 s until it has moved.
- **The two targets pull against each other.** Nine tenths within a fifth needs that stream moved in 23 s. Its excess was highest, at three to thirteen times the allowance, while the cluster copied 110 to 180 MB/s.
- **The compilers** take 1.3 to 1.8 cores through a wave's first 13 s. The short phases before the wave may overstate that.
- Slowing the registry's count was tried in one run, which was the worse of its pair.

## What did not pay in the first round

| | |
|---|---|
| No speculation in the compiler (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | Code was thrown away 8 times instead of 110, and the compiler did a third less. The first 3 s still had a p99 of 12 to 20. The runs without it were disturbed, and its cost at saturation is unknown, so it was taken only in the second round. |
| That, and earlier compiling | No change could be seen. |
| [A rehearsal with 6,000 more streams](variants/rehearsing-idle-streams.patch) | It took 13 s of a core, and the wave compiled only a little less. |
| A heap of 2.4 GB | It halved the cycles, for 1.5 GB a node. |
| Deliveries 4 or 8 ms apart; finer slices; flushes 0 or 1 ms apart | Each was within the noise. |
| Answering clients before delivering to tails | It was in the second series of runs, but was never timed by itself, and was taken out. |
| Only the quick compiler | The wave's p99 was 26. |

## Wrong guesses

- **That the bursts of 64 moves made the long turns.** The spacing did: a loop that has waited has more to do.
- **That a hot stream's 16 packets in each turn were the harm.** Holding them back changed nothing.
