# A retention has two positions

The record had one position, for what was truncated and for what old limits had taken. Tails and the feed announced it, so [expiry passed for a truncation](bugs/expiry-is-announced-as-a-truncation.md).

## Where the second position goes

| Option | Why not, or why |
|---|---|
| Keep only the ordered position in the record, and the expired one in the replicas' `expiredBelow`. | A closed stream commits no expiry, and a restore, an import and a recovery from nothing have no replica that could hold the number. |
| Flag the record when its last rise was not ordered. | A tail that opens later must still hear of the earlier truncation, so its position is needed. |
| A second number in `Retention`. | Chosen. It is written only where it differs from the first, behind a bit of the byte that said "deleted". |

So a record without limits or deletions has the same bytes and the same shared object as before, and so does one that was only truncated. Any other grows by one varint. No path of a move looks at either position. A backup's entry already had such a number, so its format is unchanged, and a backup of 0.4.0 restores with both positions.

## Earlier clients

Records go to clients in most answers, and a released client would read the new bit as "deleted for good" and then lose its place in the frame. Earlier additions to the record hid in fields that old clients read and drop, and none of those is left. So a client now names its release at the end of its greeting, which old nodes ignore, and the node writes one position for a client that names none.

Which one was a choice. With the first position, an old client behaves exactly as it did, and still announces expiry. With the ordered one its tails are right, but an old mirror would wait for ever for a skip to be recorded, and an old `stream recover` would take expired events for damage. So the answers to subscriptions and to changes of retention get the ordered position, and all others the first.

The client used to add what the old count had taken to the position that it sent. The leader has always added that too, so the client now sends only what its caller ordered.

## What else changed

- A forced recovery raises only the first position. A group hears `recovered` and `skipped` for the events that it gave up.
- The feed no longer tells a mirror of a change of limits that wrote down expired events. That arrives with the next sweep, like every other change of limits.
- A stream whose events have all expired is still restored with a stand-in, though the second position would be enough from version 5 on. Clusters at version 4 need it.
