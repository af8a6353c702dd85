# Checking a tail's start

## The problem

[Checked positions](checked-positions.md) named the last event that a subscriber had been given. A tail that had been given none handed out a bare position, and the manual's promise that checkpoints need no reset was false for it. That is the usual state of a tail on a quiet stream.

## Options

| option | verdict |
|---|---|
| Always put the epoch in the start's checkpoint. | It is free, and `generations.pml` shows it safe for a restored stream. But a stream that the backup lacks is in epoch 1 in both clusters, so the tail would skip its new events. Two restores of one backup share an epoch too. |
| Put the cluster's id in the checkpoint. | It needs a new form of text, which the nodes and the TypeScript client of 0.4.0 refuse. A tail must be able to resume on any node during an upgrade. |
| The leader names the event when it opens the tail. | It saves sending the event, but the client would still need a way for leaders of 0.4.0. |
| Read the event first, and resume from it. | The leader then reads it a second time, to compare it. |
| Open the tail, read the event before its start, and hold deliveries back meanwhile. | Chosen. No message changes, so it works with every leader. |

Only a listener that hands out its start's checkpoint pays for the read. Those are an `EventCursor`, and HTTP tails with `ids=checked`, which the TypeScript client uses. A tail that resumes from a checked position, and one from position 0, need none. Tails that open at one place together share a read.

## When the event has been deleted

The checkpoint then has a reserved event, `LastEvent.DELETED`, in the old form of text. A deletion is never undone within one history, so a stream that keeps an event there has another history. That covers the stream which the backup lacks. A restore of an earlier backup may bring the event back, so after a later recovery the cuts decide. A leader of 0.4.0 says "lost" in that case, which is needless but safe.

A checkpoint that was made from a read has no epoch. Once its event had been deleted, it passed as a bare position after a reset. It now counts as being from the first epoch.

## The cost

One node opened 40,000 tails at the ends of as many streams, in one set, on a busy machine. The runs alternate, and the first two, which warmed the node up, are left out.

| ids | seconds until all were open | the node's CPU seconds |
|---|---|---|
| positions, as before | 3.8, 4.3, 3.5 | 3.6, 1.8, 1.6 |
| checked | 5.1, 5.3, 5.0 | 2.5, 3.0, 2.5 |

So an opening takes about a third longer, and some 25 µs more of a core. An open tail holds nothing more on the leader. The whole event travels to the client, though only its id and time are used. A tail with such a listener cannot open while that event cannot be read.

## The leader names the event

That third was later won back with the option that had been passed over. A subscription asks its leader to name the event before its start, and the leader reads it as it opens the tail. The request is only a hint.
The leader names nothing if the event is gone or due to expire, or if the stream grew during the read, and a leader of 0.4.0 never does. The client then reads the event as before, so the rules above have not changed.

The same test, on three cores of a busy machine. The figures are the last three of five alternating openings of each kind.

| | positions: s; CPU s | checked: s; CPU s |
|---|---|---|
| The client reads the event | 2.4, 1.9, 1.5; 1.5, 1.4, 1.2 | 2.3, 2.1, 2.4; 2.6, 2.2, 2.7 |
| The leader names it | 2.4, 2.0, 2.0; 2.4, 2.2, 1.4 | 1.9, 1.9, 1.8; 1.5, 1.6, 1.8 |

The machine was busier during the second row, so compare only within a row. The difference between the kinds is now lost in the noise.

The first version gave the hint a flag that another field of the request already had under a second name. `MutationTest` caught it.

## What remains

- A checkpoint whose event the *new* history has deleted is judged by epochs. It passes unnoticed on a stream that the backup lacks, or if it came from a read after a recovery that the backup does not know. Such a tail misses no event that the stream keeps.
- A checkpoint from a read of a recovered stream is told "lost" needlessly if its event is deleted before the tail opens.
- The bare checkpoints that 0.4.0 handed out stay bare until their tails have opened once.
