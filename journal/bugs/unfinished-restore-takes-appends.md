# An unfinished restore took appends, and a tail passed over them

**Found by** the model of generations, as a known limit.

**How it showed.** A restore created a stream with its cut at the backup's end, and broke off. An application then filled the missing positions. A tail that resumed below the cut went on after events that it had never been given, and the restore could not be finished.

**Cause.** The cut was recorded before the events that it speaks for, and only the manual kept writers away.

**Options.**

| option | verdict |
|---|---|
| Record the cut after the last event. | Every stream needs a second change of its record, and a tail that comes early is told "lost". An append still ends the restore for good. |
| A new field for the end that a restore is to reach. | Records go to clients, and those of earlier releases must still read them. |
| Refuse appends while the stream awaits a reset and ends below a cut. | Chosen. It needs no format, and the last import opens the stream with no further request. |

**Fix.** From the fourth cluster version on, `Admission` refuses every append but an import while `ForcedRecovery.isUnfinishedAt` the log's end. A restore's record has always had its cut twice, as `source` and `cut`, and tails go by the first. So a later generation raises only `cut` before its events, and `source` after them.

A complete salvage had no cut. Each of its streams now has one until it is whole, and is then freed of the wait for a reset. That also ends the needless "lost" for a bare position after an early tail, an earlier backup and a salvage.

No stream may freeze. A restore that meets damage lowers the cuts to the stream's end, and so does `stream confirm-reset --give-up-restore`. A leader that refuses an append asks the registry for the record, in case the command died before it told the nodes.

**Wrong guesses.**

- At first the refused append itself waited for that lookup, as a bare tail does. In seed 81 of the new scenario the registry was down, so the append ended "unknown", and was stored once the stream was whole. That is allowed, but a plain refusal is better, so the lookup now runs beside it.
- A second run that met damage lowered the cut to what it could read itself, 2 events, though the first had stored 18. The test on real processes showed tails between the two being told "lost".
- With the guard, two older rules of the model became redundant: a shorter backup may finish a restore, and the cut may rise first. They stay, since a cluster that awaits `cluster finalize` has no guard.

**Tests.** `generations.pml` holds in 996,211 states with two recoveries and three restores, with salvages, damage and a reset at any time, and five new weakened rules fail. The simulator's `UnfinishedRestoreTest` has random crashes, pauses, moves and outages of the registry. `KilledRestoreTest` kills the real command.

**Cost.** A salvage changes each stream's record once more, and so does a later generation for each stream that has grown. `confirm-reset` asks each restored stream for its end. A salvaged stream that had been recovered begins one epoch later. None of this was timed.

**Found in the fix.** An outside test showed that no status named such a stream, and that the hints led to the reset, which gave its events up without a word. `stream info` and the restore's last line now say so, and the reset names such a stream and leaves it, unless it has `--give-up-restore`.

**What remains.** The registry does not know where a stream ends, so an unfinished one is not counted as waiting. A stream that the restore has yet to create takes appends, and has its cut at 0. After a complete salvage it at first had none, so a bare position resumed there in another history. That restore now marks its prefix until it has ended. The mark is apart from a backup's, since ending it must not end that of an earlier restore, and it spares the streams that the restore creates itself. Creating all streams first would only have narrowed the gap. An outside test then filled a saved stream before the restore began. The restore named it and left it, with no cut, so such a stream now gets one at 0. The price is that a restore into the wrong live cluster has those streams' bare tails told "lost" until the reset. A restore with `--as` is not guarded, and has no subscribers. Nor is a later generation on a stream that the new cluster has recovered by force and not reset; tails go by that recovery's lower cut.
