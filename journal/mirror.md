# A mirror to a standby cluster

## The problem

A backup loses all that came after it, and its restore copies every event. An operator who may lose a region wants a second cluster that is a second behind, and can be opened without copying. The target was a lag of 2 s at p99 under 20,000 appends a second. [The manual](../docs/operations/mirror.md) says what was built.

Four things make that harder than a feed group that imports what it is given.

1. Two writers must never meet on the standby: an application before the promotion, and a mirror after it.
2. The source may delete events before the mirror has read them, and a stream cannot skip positions.
3. The feed does not announce limits or metadata, and its items have lost the borders of appends.
4. A forced recovery may give positions to other events between any two calls.

Later work replaced how [gaps are filled and events expire](mirror-steps.md), and how [the lag is measured](mirror-evidence.md).

## The feed only names streams

| option | verdict |
|---|---|
| Import the feed's `Events` items, as first planned. | Two calls for each busy stream. But an item may end inside an append, and may be of a later history than its notice. A lifted count would reach the standby after the events that it should have saved. |
| Go by how both streams stand, and use a notice only for its name. | Chosen. The first copy, a notice, a sweep and a repeat after a kill all run the same `StreamMirror`. It costs three calls: a read, a survey and an import. |

The read begins with the standby's last event, so one answer shows that both have one history. The survey comes after the read, so the record is at least as new as the events. Sending both at once would save a round trip, but a paused process could then pair a page with a record from before a recovery.

The feed's worker gained `NoticeHandler` for this. Its checkpoints, parking and bounds on memory are reused.

## Keeping writers apart

| option | verdict |
|---|---|
| Only the mirror's token may append, as first planned. | A plain cluster has no tokens, and an admin's append forks a stream unnoticed. |
| A lease that the promotion waits out. | It trusts the mirror's timer, which stands still in a suspended machine. Nothing bounds a request to the registry either. |
| A flag for the whole cluster, sent with heartbeats. | The promotion would take no time for each stream. But it would have to wait for every node, and no stream would get its cut, so every subscriber would start again from 0. |
| Each stream is a restore whose cut no stream can reach. | Chosen. Such a stream already refused appends, and giving the restore up at its end is exactly what a promotion needs. |

Two small rules close the rest, and `mirror.pml` fails without either.

- **An import can name the epoch that it is meant for.** Changes of retention already could. The promotion gives each stream a new epoch, and tells its leader.
- **The registry goes by the record of `$mirror/standby`.** While that is a standby's, it creates only streams with such records. Afterwards it creates no such stream. A record was chosen over a new table, since it needs no new logged command, and a rebuilt registry gets it back from the nodes.

The price is that a promotion makes one change of the registry for each stream.

## Gaps

| option | verdict |
|---|---|
| Let a truncation go beyond the end. A leader's mark already skips to the record's first position. | Two lines, but a new case for replication. The leader restarts its log as committed under the ballot of its old tail. If that tail was not committed, a later leader's longer log can rank below that point. This was reasoned, and not tried. |
| Store stand-ins, and then truncate. | Readers would see them in between, and for good after a promotion at that moment. |
| Store stand-ins and the next events in one import, under a count that hides them. | An import is atomic only for each append in it, so this works only for a count of 1. |
| Store stand-ins from 1970 under an age limit, and lift the limit afterwards. | Chosen. They are expired when they are written, as a restore's single stand-in is. A stream with no age limit gets one of thirty years meanwhile, which a promotion recognises and lifts. |

A gap takes up to three changes of the record, and 40 bytes for each missing event until those are freed. So a stream with a count of 1 and over four appends a second costs the standby's registry up to twelve changes a second. The record gets the source's filter of gone ids first, so that a retry after a promotion is not stored anew.

## The lag

The feed's own lag is as of a checkpoint, and is read at the source, which is the cluster that may be gone. The mirror instead asks where the partitions end four times a second, and notes the latest question whose answer it has wholly handled. So the lag grows during a cut, though nothing is known to be missing. The standby's nodes add the age of the last report.

## Tests, and what they found

`MirrorStormTest` runs the real mirror between two simulated clusters. It reads the standby throughout, holds each report's lag against the writers' acknowledgements, and promotes in mid-storm while a mirror sleeps. `MirrorTest` has the forced recoveries and the feed's losses. `MirrorClustersTest` cuts real processes apart, and covers TLS, tokens and the commands.

| fault | found by | cause |
|---|---|---|
| A retry of an append whose first events were deleted was told "invalid", which says that it was never stored. | The first 12 seeds | A restore's log begins after such events, but the standby's has stand-ins there. The leader now asks the filter of gone ids. |
| One of two mirrors that started together said that the standby held other data. | Seed 40 | It had found no report, and then the other's streams. |
| No sweep ran for minutes after a cut. | A scenario, and the check of the promises | The pause was nine times the last sweep's duration, which an outage stretches. It now goes by the streams that were listed and checked. |
| A stream stayed at factor 1 though its source had 3. | Following the manual | A refused append had created it first, at the standby's default factor. The registry now creates nothing for an application there. |
| An export of a standby had the hashes of the source's tokens. | Following the manual | It has its own listing. One test of a name now serves backups, salvages, exports and the mirror. |
| `mirror status` failed on a crowded machine. | `MirrorClustersTest`, once | It gave each call the running mirror's three seconds, and not its `--timeout`. |
| The lag was up to seconds too low. | Seeds 79 and 82 | A report's age counted from when it was stored, so the delay of that write was lost. It now carries the writer's time too. |

Seeds 13 to 102 of the storm were last run before the fix of the lag. A later run of 150 was stopped before it ended. So only the test's own 12 seeds have passed on the final code.

`MirrorClustersTest` has not been shown to be sound on starved cores. Of three runs of its secured method, two passed and one failed. The three runs of its random cuts were stopped before they ended. In the failed run, the test had paused the mirror with SIGSTOP and promoted the standby, and then `kill -CONT` failed, because the process was gone. Its log has no error, and the kernel's log has no kill for lack of memory. A paused process cannot exit by itself, so a signal from outside is the likely cause. The sender was not found; it was at about the time when runs were being stopped for the freeze. The run was not repeated. Next: repeat both methods with `bin/test --starved --repeat` on a machine that nobody else uses.

## Measurements

`bin/time-mirror` ran two clusters of three nodes at factor 3, the mirror and the load on one virtual machine with one disk. The load was 20,000 appends a second of 256 bytes, on 100,000 streams by Zipf 0.8. An event's lag runs from when its append was due until a subscription on the standby has it, on one stream in twenty, over 30 s. No distance was added between the clusters. Other work kept 29 to 31 of the machine's 32 cores busy, and 0.2% or less was stolen. There were only these two runs.

| | on 10 shared cores | on 22 shared cores |
|---|---|---|
| Lag: p50, p99 and most, ms | 436, 907, 1,138 | 324, 548, 662 |
| The load's own lag at p99, ms | 3.9 | 9.7, which is too much for the run to count |
| The source's append p99 before the mirror and with it, ms | 51 and 150 | 34 and 36 |
| The most lag when the mirror was killed and started again at once, s | 8.2 | 7.5 |
| The first copy under that load, s | 191 | 81 |
| The promotion, with the command's start, s | 10.9 | 6.2 |
| Appends that failed at the source | 54,950 | 0 |

The first run did not count failures by phase. Every watched append of its two phases with a mirror arrived, so the failures were earlier or between them, and their cause was not found. Both clusters shared those ten cores, so its append latency does not show what a mirror costs a source on its own machines. That was not measured.

Most of the lag is the feed's quarter second. The first copy is slow under load because it is paced as a backup is, and a short stream is charged three requests. At 9,000 to 16,000 streams a second, promoting 38 million would take 40 to 70 minutes. That is only an extrapolation from three nodes.

## What remains

- A stream that was recovered below the standby's end stays diverged, since no request takes events off a stream's end.
- The standby expires events by its own clock. If an age limit is lifted while the clusters are apart, it loses events that the source keeps. Expiring only on the source's word would cost a change of the registry each time, and would keep events beyond their limit during a cut.
- A forced recovery on the standby ends that stream's mirroring, since its record can then remember no restore.
- Waves are not mirrored, and neither is the progress of the feed's groups.
- A promotion opens streams in the order of their names, and not the busy ones first.
