# A mirror's steps on a standby

## The problem

The mirror changed a stream in several steps, and readers saw each. With a count of 1, half of all reads were empty. A promotion kept whichever state it met. The standby also expired events by limits that the source had lifted.

## A gap in one step

These options were reasoned through, and only the last was built.

| option | verdict |
|---|---|
| Let the log skip positions. | The cleanest, and good for any gap. But it is a new case for replication, elections and recoveries. |
| Store stand-ins with the events, and let their births expire all before them. | That is what had failed. Births are dated before the commit, may be merged, and must not age other events at all. |
| Hide the new events behind a "shown end" in the record, and flip that afterwards. | A promotion in between would have to take events off the log's end. |
| Note the new first position in the record, in force once the log ends beyond it. | Chosen. The note changes nothing that a reader sees. The stand-ins and the first append after them are one append, so one commit brings the new events and takes the old. |

The note (`StandbyNote`) is kept in a field that a standby's record did not use. Its values lie beyond every position, so the record keeps its format, and the code for restores needs no case for it. We first meant to use negative numbers, which would have become a negative cut after a recovery.

A leader may learn of a new epoch late, so a note cannot simply be replaced: an import of the old epoch could still land, and its stand-ins would show. So only the mirror that wrote a note imports under it. Anybody else first makes an empty change of retention. That shuts out the import, and records the first position if it has landed.

`skip.pml` checks that, and fails without any one of its three rules.

A stream with a count of 1 needs no note, since the count hides all before the new event. It used to take about ten epochs a second.

A truncation at exactly the standby's end uses a note with no stand-ins. Truncating first would empty the stream. Importing first would show a deleted history beside its successor.

What is left: a truncation inside the standby's events applies at once, so a reader may see fewer events than the source ever showed. A gap of over 4 MiB is filled as before, with the stream empty.

## Expiry

| option | verdict |
|---|---|
| The mirror truncates what the source has expired. | Each sweep would survey every stream with a limit, and change the registry for most. |
| The standby hides by its own clock, but frees only on the source's word. | Events would come back after a limit was lifted, and tails would have skipped them. |
| The standby judges ages as of the last sweep. | Chosen. It costs two requests to each node for each sweep. |

The mirror takes a reading of each node's age clock before a sweep, and hands it back afterwards. So a message that is held up allows nothing extra. Nodes do not store it, since what has expired stays so.

The price is that the standby shows an expired event until the next sweep, and frees nothing while no mirror runs.
