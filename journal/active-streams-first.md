# A wave takes active streams first

## The problem

A wave went through each node's streams by name, apart from a few long ones. Only 5% of Hearthline's streams are active, and they lie all over the
names. So the share of appends that depended on one machine fell only as fast as the wave went, and nobody could see that share at all.

## Finding the active streams

| option | why or why not |
|---|---|
| A table of recent streams, fed by each append | It costs every append a hash lookup, and every node memory, whether or not there is a wave. Not built. |
| A bit in the registry's record | The registry is off the path of appends, and must stay so. Not built. |
| **The ids that a leader keeps for retries** | They exist for exactly the streams that were written in the last minutes, and their number is the stream's rate. Taken. |

A survey visits 256 rows at a time, and sorts streams into ten lists by the logarithm of that number. It is repeated five seconds after the last
round's streams have moved. A filter of 128 KiB remembers which streams the registry has been asked about, since each question is a random read there.
Those reads used to hold up the registry's commands. That did not matter for 32 long streams, and would for thousands, so they now run beside them.

## What went wrong

The pass by name at first found the active streams again, and started each a second time. That did no harm to the stream, but a deadline's rate is
worked out from the mean cost of a start, which halved. `WavePacingTest.aDeadlineIsKeptForMiddlingStreams` caught it. The pass now leaves them out.

The first version only handed the active streams over before the others. On real processes nine tenths of the appends then needed 9,000 moves, for 3,750 active
streams. A workload's wave is two in the registry, and the first had queued 4,096 idle streams in each loop before the second began. So a loop's queues now
have three ranks, whatever the job.

I also expected the busiest streams to begin strictly first. The pacer starts up to 32 moves in a row for the same targets, so one can wait for
that many of each other route. That is kept, since those moves share their frames and flushes.

## Showing the share

A node does not know which streams a wave selects, and the registry does not see appends. So each loop keeps a sample of at most 32 appends a second,
and the registry's leader looks their streams up when it is asked. The sample is not in the heartbeat, which would put names in the log.
It judges a stream by its record now, so it runs a few seconds ahead of the truth. The load generator therefore samples its own appends, and looks each
up within 70 ms of its answer.

## What it gains, and what it does not

These are single runs on shared cores, of Hearthline with a fifth of its history on three nodes and three new ones. They show shares, and no latency.

| run | the wave | share of appends at factor 3, by tenth of the wave |
|---|---|---|
| 75,000 streams and no hot one, before the ranks | 80 s | 15, 74, 91, 98, 99, 100% |
| The same, with the ranks | 47 s | 0, 29, 67, 93, 94, 99% |
| 25,000 streams, and two of 4,000 appends a second, before the ranks | 84 s | under 3% for eight tenths, then 37 and 58% |

**The target of nine tenths within a fifth is missed.** With the ranks, nine tenths came after 16 s and 6,900 streams, which is 9% of them. Before, it took 19 s and
9,700. The second wave was shorter only because its pace rose further, late, on a calmer machine. The order is no longer what binds:

- The first move ends 4 s after the wave is asked for, and the pacer begins slowly.
- Busy streams are long. The active 5% hold most of the bytes, and a long copy shares its loop's budget with the starts of idle streams.
- The two hot streams took 98% of the appends and nearly all of the 2.3 GB, and the pacer lets long copies end with the wave. To move them in a fifth of it,
  their nodes would have had to copy about 45 MB/s, which is twice what leaves the p99 alone.

A demoted node needs no rule of its own here. Each node moves its own active streams first, all at the same time, and demotion does not lower its pace.

## Side by side

At full size, a wave's first 40 s copied half of its bytes and made 2% of its moves. Under a deadline the registry, which is the bottleneck, stood idle for 70 s. Active and idle streams now share the pace by the work that each has left, and the active ones get a quarter more.
[The old order is a patch](variants/active-streams-before-idle-ones.patch).

Giving the active streams a share of their own was not enough. Three more things kept the idle ones waiting, and each hid the next:

1. The pass by name began only after the first round of active streams. A preload in the last two minutes makes tens of thousands of a node's streams active, and we infer that this made that round take 22 s. The pass now begins after the round's first page.
2. The short copies of active streams were charged to the idle ones' turns.
3. The pass fetches more only while under 4,096 streams wait, and the active ones counted. They no longer do.

With all three mended, three nodes on ten busy cores each made 150 to 470 moves a second and copied 7 to 13 MB/s from the wave's tenth second to its thirtieth. They ended at about 900 moves and 3 MB/s. That is one run. In the old order, seven nodes together made about 100 moves a second or fewer for the first 20 s.

**No gain in the p99 was shown.** [The runs that compared the orders](quick-waves.md) still had the third fault. The new order was kept for the registry's sake. Without the hot streams, four fifths of the appends were at factor 3 after half of the wave in both orders. After four tenths it was 45 to 54%, against 68%, and the finished order should be later still.
