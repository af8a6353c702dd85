# Erasing single events

Two trials as an adopting team refused the store because one message could not be deleted, and because nothing said when deleted bytes left a disk.

## An erasure is an event

| option | why not |
|---|---|
| A list of positions in the stream's record | It would travel in every message, and each deleted message would cost an election. |
| A key for each event, destroyed to erase it | The keys need the same erasing. |
| Overwrite the chunk on each replica | Each replica needs its own durable order to do it, and a mend from a lagging peer brings the bytes back. |
| **An event that names the positions** | Replication, retries, tails and backups carry it with no new rule. Taken. |

The log masks by the erasures that it has in memory, and the store by tombstones, which it derives from the chunks that it is given. So own chunks, staged chunks and mends all work alike, and a seal has no new field.

## Flags that a client had already stored

The plan was two new flags. But all three releases stored any unknown flag that a native client sent, so a writer could have planted an erasure before the upgrade, to go off when the stream was next moved. The top bits of the time cannot be forged, but older clients would show absurd times. Every release overwrote two flags of its own, and only the first ever set both, when a stream's last time and the leader's own clock were both wrong. So the mark is those two together with a new one, and the content says whether it is an erasure or an erased event. What remains is an event that a client flagged on purpose under the first release, just while both those clock faults held.

An older node would have stripped the mark and answered "stored". So marked events travel in a request of a new kind, which it cannot read.

## Tombstones have a name of their own

A new kind of entry under the stream's name would have made every cold read ask every run's filter, or needed a flag in the state and a new format. Tombstones are instead empty chunks under a hash of the name, which sorts last. The end of a run shows whether it has any, so a store with no erasures pays nothing, and merges, cuts and the reclaimer needed no change.

## The wipe is not the scrub

The plan was to make a pass of the scrub the proof. The scrub reads every byte, so it could never meet an hour on a large store, and it would have needed its progress and its waiting rewrites in the manifest. A wipe reads indexes, and only the chunks that a tombstone or a floor touches. After a restart it begins again and finds the rewritten tables clean. Only merges that begin during a wipe mask what they copy, so those that are running are abandoned at its start.

The setting is an option of the node, and the command asks each node. A cluster-wide setting would have needed a new logged command and two more fields in heartbeats. Nodes answer with an age, so no two clocks need agree.

## What went wrong

- **Blanking below a floor that was not durable.** The first version took the floor from the newest state, which may be in a memtable. A rewrite is durable at once, and a crash takes the floor back. `StoreModelTest` found it at seed 1. The wipe now reads only spilled states.
- **A copy that arrives after the survey.** Deleted events stay for four minutes, for their ids, and a move copies them. In 4 of the first 1,300 seeds a node was sent such events after it had looked through its replicas, and then said that they were gone. Sending them blank would have made a new event with a reused id pass for a retry. So a node that is sent any takes its time back by 15 minutes, which assumes that the sender frees deleted events within that. The same thought showed that a mend can bring back the start of a chunk, so that is blanked as it is stored.
- **A follower with an uncommitted erasure** was first made unsettled, so that it would ask for the commit. The planted bug that removed this survived, because the survey before a wipe asks anyway. The rule went.
- **Shared tails.** A new tail joined any subscription at its position, which could have older, unmasked events on their way. Reading the code found this, since the simulator has no gateway. Of two subscriptions in the history, the one that opened at the later end now goes on.
- **A read before the new leader's mark.** Beside a full member, a leader serves a page that no uncommitted event could change. An uncommitted erasure can change any page.
- **A resumed full backup** copied the old extents first, and only then met the erasure. It now copies them last. An incremental run reads again only the extents that an erasure touches, since reading the whole stream would make every nightly run of a busy chat a full one.
- **A restore's comparison** used one offset for both blocks. An erased event that has been through an export is shorter.
- **An id for the erasure** was left out of the API. A caller who gave the id of the event to be erased would have been answered as a retry, with nothing erased.

## The first erasure after an upgrade

A check on real processes erased an event as soon as `cluster finalize` had exited, and was told to run that command. A node hears of the version with its next heartbeat.

| option | |
|---|---|
| The node answers "refused", which clients retry | A cluster that is not finalized would say so only at the deadline. |
| The node asks the registry before it refuses | That holds back one request of a connection, and lets later ones overtake it. |
| **The command asks each node until it has heard** | It covers every rule that goes by the version. A node that is down hears at its start. |
