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
