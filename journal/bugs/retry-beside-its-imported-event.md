# A retry was stored beside its imported event

**Found by** an outside test of the documented caveats, at 70ac8b2b.

**How it showed.** An event whose time was ten minutes early was imported, and its append was retried at once. The id was stored twice.

**Cause.** A leader remembered only the ids of imported events whose own times were recent.

**First attempt.** It also remembered the last 16 events of each request. That missed earlier ones, and a leader that loaded its ids again forgot these too.

| option | why not, or why |
|---|---|
| Refuse appends with no position for four minutes after an import | Every migration would wait, even for a stream of one event. |
| Remember the last four minutes of the history, by its own times | A clock that was set right in between hides the young events before the step. |
| Load the ids of all that a replica was given lately | A move looks the same, so every stream of a wave would read its history. |
| Hold every id as it is imported | A large import would take the memory of live streams, though few of its streams are written at once. |
| **Note the import in the marks of births, and read its ids when an append needs them** | Marks already are durable and travel with every copy. |

**Fix.** A mark says that its events were imported by their own times. For four minutes (`RecentImport`), an append that does not name the stream's end as its position first has the leader load all their ids, into filters. No replica frees them meanwhile.
A restore of a live backup mostly needs none of this, since it [keeps measured ages](restore-expires-young-events.md).

**A slip.** `Births.with` dropped the note when it lowered a mark's time, which multiplied the marks and delayed expiry. The existing test of falling times caught it.

**Tests.** In `ImportTest`: `aRetryIsRecognisedThoughASlowClockStampedItsImportedEvent`, across a restart, a failover and a move, and the three after it.

**Cost.** The first such append after an import waits while what was imported in the last four to eight minutes is read. After more ids than the filters hold, about 9 million for each 512 MiB of heap, that stream's appends search the disk, and may time out until the four minutes end. Neither was timed.
A node that takes a copy in that time counts four minutes anew. The note is one bit of a mark, and waits for the third cluster version; until then only the first attempt applies.
