# Checked positions

## The problem

A forced recovery or a restore gives positions to other events. A tail that resumed from a stored position was judged by cuts and epochs, and `generations.pml` showed that this errs both ways.

- A bare position from a recovery that came after the backup goes on in the restored history, with no error. The restored cluster cannot know of that recovery.
- A position with an epoch is told "lost" though it has lost nothing, if an early tail created the stream, or if there were more recoveries than a record remembers.
- Every bare position beyond a cut is refused until an operator confirms a reset, for all subscribers at once.

## Options

| option | verdict |
|---|---|
| More epochs and cuts in the record. | Five fixes had gone that way. No record can know of a recovery that came after its backup. |
| A running hash of the stream, in each position. | It tells any two histories apart, but needs a new stored format and work on each append. It also covers content, which may be erased. |
| The id and time of the last event. | Chosen. An open subscription already sends them, and leaders already compare them, so no server message or format changes. |

With that rule alone the model holds both ways, with two recoveries at any time, three restores and no guard against appends, in 1,832,590 states.

## The design

`Checkpoint` has the next position, the epoch and the last event. Its text is also the SSE id, so one parser serves Java, HTTP and the command line, and each resumes from the others' ids.
Today's ids are documented as positions, so a tail gets the longer ones only with `?ids=checked`. A query parameter was chosen because an `EventSource` can set no header, and keeps its URL when it reconnects.

- **The epoch stays in the text.** If the position has been deleted since, there is nothing to compare. Such a tail would miss no kept event, but may have passed events that were given up, so the cuts decide as before.
- **The opening of a set echoes the event that its reader named.** Readers store that id too, and would otherwise trade a checked position for a bare one at each reconnection.
- **A checkpoint beyond the end of an unfinished restore is refused, and not lost.** Its event may be about to come.
- **A shared tail that pauses for a slow reader now resumes by its last event too.** That costs one read at each resumption.
- **The chat gateway catches a watcher up with a tail of its own**, where it used to check the id with one and then read. Reads give no ids, and one mechanism is less code.

## Tests

`CheckedTailTest` stores a checkpoint after every event through four recoveries from random earlier copies, and requires "lost" exactly for those whose events are gone. `CheckedPositionsTest` shows the two wrong answers above on real processes, through Java, both kinds of SSE and the command line.

## What a server cannot mend

Two wrong answers of unchecked positions remain. They stood in the guarantees for a while, which excused more than had been agreed, and are now known issues.

| idea, for a bare position from a recovery after the backup | verdict |
|---|---|
| A restore tells every bare position "lost" until the reset. | It would end the silent case only until the reset, after which the same number resumes. It would also fail every gRPC subscriber after every restore, which the released manual promises not to do. |
| A recovery skips positions, so that none is used twice. | Positions are promised to be dense. |
| The recovery marks the backups. | A cluster does not know where its backups are. |

A position with an epoch could be excused after the reset, but the reset speaks only for bare positions, so that would turn a needless "lost" into a silent skip.

## What remains

A tail that has had no event yet [names the one before its start](checked-starts.md). gRPC has no field for an event. Two histories that have the same id and time at one position, and differ before it, look alike; only an import can make those.
