# Backup and restore

**The problem.** A copy of a node's disk is useless as a backup, because the cluster rightly distrusts old disks: after snapshots of running nodes, no node
started. Nothing could undo a deletion, and nothing could bring a history in with its times.

**The choice.** A backup is logical. It is a client that lists the streams and reads each from its leader, so it needs no rule of its own in replication, saves one copy
instead of three, and restores into any cluster.

## Resuming

| option | why not, or why |
|---|---|
| Go on from the last finished segment | A run that was killed on Monday and finished on Tuesday would pass for Tuesday's backup, with half of it a day old. |
| **Every run is a new generation, and an unfinished one is a base like any other** | The promise is always about the run that finished, and there is no code for resuming. It costs one request for each stream that was already saved. |

Each generation's index lists every stream in name order, so the next run merge-joins it with the listing, in bounded memory. A page of events is one Zstandard frame.
Blocks that span streams would compress short streams better, but would need a cache to restore from; that was not tried.

The first design trusted the epoch of a stream's last forced recovery to show that its history had changed. But a whole cluster that is put back from its disks forks
with no recovery, so the last saved event is also compared before anything is added to it. A fork of exactly the same length shows only once the stream grows.

## Restoring at a position above 0

| option | why not, or why |
|---|---|
| Filler events, then a truncation | A busy stream with a count limit may begin at a billion, which is 32 GB of headers. |
| A gap in an append | A new way for a log to skip, in the middle of the append path. |
| The path of `stream recover` | It serves only lost streams, and gives factor 1. |
| **The registry creates the record with its retention and factor** | A leader's first entry already skips to the record's first position, for recoveries. Tombstones, limits and the factor come with it, 500 streams to a command. |

`ImportTest` ran 400 seeds of that skip under crashes and a move, at factors 1 and 3.

## Imports

An import is an append that keeps its stamps. Its ids are not looked up or remembered: a history may use an id twice, and a restore would fill the room for ids. Its
retry is recognised by the ids at its expected position. Ages are the earlier of the leader's and the sender's time of day, less the stamp, so one fast clock expires nothing
early. Times that fall are accepted, since a stored history can have them. Such an event counts as no older than the one before it, because expiry takes a prefix.

A file that is imported twice must not double its events. So lines without positions count from 0, and never from the stream's end, and a missing id is a hash of the event.

## Pacing

A wave is paced inside each node, by its flush times. A backup's reads look like anyone's, so it is paced from outside, by the 99th percentile of appends that the registry
already gathers each second, with a wave's margins. Imports are left out of that percentile, or a restore would throttle itself. This reacts in two seconds, where a
wave takes a tenth of one, and it is one rate for the whole cluster.

The first baseline was the median of the seconds' percentiles, and was learnt again only after ten slow seconds in a row. On a host that stole a quarter of the processor,
noise alone passed it so often that a backup stayed at its floor of 3 MiB/s for 38 s, and appends gained nothing. The baseline is now the upper quartile, and is learnt again
after any ten seconds near the floor. Under such noise in a unit test, the mean rate went from 5.5 to over 50 of a possible 100 MiB/s.

That run was `hearthline.json` at scale 0.003, with 1,650 appends a second, on four cores. It cannot tell whether pacing keeps a wave's limits, since the 99th percentile
followed the stolen time more than the backup. It was not repeated with the new baseline.

| backup | MiB/s | append p99 before, during (ms) | the load generator's lag p99 before, during (ms) | stolen before, during |
|---|---|---|---|---|
| paced | 39 | 43, 26 | 12, 5 | 10%, 8% |
| unpaced | 70 to 91 | 72, 61 | 21, 15 | 45%, 28% |
| paced | 3 | 30, 32 | 7, 10 | 25%, 27% |
| unpaced | 82 to 90 | 64, 132 | 10, 8 | 32%, 20% |
| paced | 17 | 25, 38 | 5, 8 | 16%, 15% |
| unpaced | 101 to 109 | 44, 53 | 11, 10 | 28%, 18% |

## On 32 cores

`bin/time-backup 0.05 40` ran once, and was ended during the restore for lack of time. [The manual](../docs/performance.md#not-measured-since-an-earlier-release) has the rates. The restore held 146 to 152 MiB/s throughout, and was not profiled.
The run settles nothing about pacing, since the host stole too much. Why appends were so slow with no backup is not known. The load began 15 s after 14 GiB had been preloaded, with a warm-up of 20 s, so compaction and cold code are suspects.

| phase | append p99, p99.9, slowest (ms) | the load generator's lag p99 (ms) | stolen |
|---|---|---|---|
| before | 161, 309, 375 | 5.4 | 5% |
| during the backup, at 54 MiB/s | 137, 309, 387 | 7.0 | 15% |
| after | 108, 218, 270 | 6.8 | 10% |

The part of `bin/time-backup 0.05 50` that is under load later ran once on a quiet 32-core machine, at 75512b47. Nothing failed. The pacer kept the latency, but at only 12.8 MiB/s, at which the whole backup would take 19 minutes. Why it stayed so low was not examined.

| phase | append p99, p99.9, slowest (ms) | read p99, delivery p99 (ms) | the load generator's lag p99 (ms) | stolen |
|---|---|---|---|---|
| before | 4.7, 8.9, 53 | 4.9, 6.3 | 0.7 | 0.2% |
| during the backup | 5.8, 12.2, 31 | 6.0, 6.8 | 0.8 | 0.5% |
| after | 4.4, 7.8, 26 | 4.6, 6.2 | 0.6 | 0.2% |
