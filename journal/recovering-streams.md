# What a forced recovery leaves behind

A recovery used to end with a stream on one node, and three loose ends: a hold on its appends, a factor of 1, and subscribers that could miss events.

## Waiting instead of holding

**Problem.** A recovery that lacks the ids of deleted events cannot recognise their retries. Nodes therefore [held appends](bugs/retry-after-a-recovery.md) for 240 s. That had been patched four times, needed a time of day on every node, a table in the registry and a case in every status, and two clocks that jumped together still ended it early.

| option | verdict |
|---|---|
| Let the command sleep. | An older command would skip the wait. |
| Let the registry refuse, by its own timer. | One fast timer would end it, which the hold had been [fixed against](bugs/fast-registry-shortens-the-hold.md). |
| Also require that the node which passes the request on has had the view with the loss for 240 s. | Chosen. It adds nothing for each stream, and the client's request is unchanged. |

The node could have sent the age of the last retirement that it saw, but then any later retirement would restart the wait. It sends the version of the last view that is old enough.

**Cost.** Such a stream cannot be read either for those four minutes. A node that started after the loss counts from its start. A hold that the first release began is dropped when its record is read.

**Tests.** The simulator checks every such recovery against the true time. `RecoveryWaitTest` has the hold's scenarios, and `RecoveryCommandsTest` an old log and old records.

## The factor

**Problem.** After a power cut and a forced retirement, a recovery took 645 streams from three copies to one, and the cluster said "healthy". Restoring three directories put all 30 streams on one node, because the heir was the former member with the lowest id.

| option | verdict |
|---|---|
| The command starts a wave. | Waves select ranges of names, recovered streams are scattered, and an interrupted command would start none. |
| Install a record that is already moving. | One abort would lose the goal. |
| Keep the owed factor in the stream's row and shape, for repair. | Chosen. Other rows do not grow, and statuses count it with no scan. |

Repair first made the home of the stream's slot its leader, as other moves do. That put all 30 on one node again: once every node has been retired, the first to join gets every slot. The leader is now drawn from the new quorum by the slot's hash, at the cost of a redirect until a rebalance.

## Streams that never had an event

Two such streams stayed lost in a fault run, and kept a node from replacing its disk. [Three earlier rules](bugs/recovery-takes-an-unfinished-copy.md) for trusting empty copies had been wrong.
The first guess here was that the disks of all members suffice. An existing test showed otherwise: a directory from before the stream was created looks the same. So each directory must also reach the position that the registry last witnessed.
An event from after that witness, on a disk that was then rolled back, can still be missed, as the last events of any recovered stream can. Where a member's disk is gone nothing can tell, and the operator gives `--allow-empty`.

## Tails

**Problem.** A [stored position](bugs/resumed-tail-skips-new-events.md) does not say on which side of a recovery it was reached. And the client guessed whether its last event had been compared, so it ended sound tails.

The record now has each recovery's cut, and a subscription names the last recovery that it has seen, as a Kafka consumer names a leader epoch. The leader judges.
The cut is the commit point and not the end, since a later leader on the lost disks may have replaced a survivor's uncommitted tail. Only a sole member's own end is safe. Beyond the cut, a tail goes on only if its last event is compared.

| where the operator's confirmation could live | verdict |
|---|---|
| A table in the registry | Such tails would need the registry for good. |
| The record, in the two numbers that the hold had used | Chosen. Clients of the first release still decode it. |

A confirmation raises the epoch, and nobody is told. A node that is about to refuse a bare position looks the record up first.

**Cost.** Until the confirmation, a gRPC subscriber that has been reset is refused again if it reconnects beyond the cut. A record remembers three recoveries, so a tail from before a fourth is told "lost".
Java clients of the first release send no epoch and keep their old checks, and recoveries that it made count as confirmed.
