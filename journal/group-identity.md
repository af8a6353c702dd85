# A group's identity

Outside tests found five ways in which a group of the feed [began again at the end](bugs/group-begins-again-at-the-end.md), or lived on after its deletion. All had one cause: a group was only its leases, and each partition decided alone whether it was new.

The fix had to leave three things working: groups that 0.4.0 stored, workers and commands of 0.4.0 beside new ones, and tokens with the documented rights.

## Where the incarnation lives

| option | why not, or why |
|---|---|
| In the registry | It needs a new logged command, so nothing would be fixed until `cluster finalize`. A Java worker's token would need a new right, and a rebuild would have to find the groups. |
| In the first partition's lease | A worker of 0.4.0 drops every field that it does not know at its next save. |
| **In one more stream beside the leases** | Chosen. It is named like the lease of partition 256, which no feed has. So the documented rights cover it, and backups and standbys of 0.4.0 already leave it out. |

The incarnation is a random number, and not the record's position. A recovery can reuse a position, and two feeds would share positions, so a worker would have had to name the feed too.

Checkpoints gained fields only at their end, which 0.4.0 ignores. So none of this waits for a cluster version.

## Creating and deleting

My first design put each partition's first position into the record. A creation was then one append, and a missing checkpoint could fall back to the group's start. But a deletion by 0.4.0 clears only the leases, and would have looked like a group that had just been made. So the record has the states `CREATING` and `DELETING`, and outside those the leases must all agree.

The second design let a creation overwrite whatever a deletion had left. A worker of 0.4.0 can join a group whose creator died before the last step, and save for days without the incarnation. The next new worker would have taken those checkpoints for leftovers. So a deletion is always finished first, and a creation fills only leases that have no checkpoint of its own.

The model has 7.8 million states with three workers and a deletion. It shows that whoever changes leases must read the record again after reading them, or a slow creator overwrites a later group. Each of its five weakened rules fails.

Over HTTP the incarnation travels in a header. Nodes of 0.4.0 answer 400 to a field or a parameter that they do not know, which would have ended a worker that reconnected in the midst of an upgrade.

## Handing a partition over

Dropping the waiting items of a lost partition was not enough. The holder learnt of the loss only at its next save, and an item that had been sent over HTTP could not be recalled. A new message to revoke items would have ended TypeScript workers of 0.4.0, which fail on an unknown kind. So the holder gives a partition up only when its begun items are done, and a worker asks for it in the lease's own stream.

A request does not count as a sign of life, or asking a dead worker would have put off the takeover by ten seconds.

## What it costs

A worker's start takes three more round trips, and a creation about eight. Each worker reads the record every three seconds. A group has one more stream.

## What it does not cover

A worker or command of 0.4.0 still has its own faults: its worker outlives a quick reset, and its TypeScript client makes a new group when it reconnects. A group that it has half deleted or half made ends new workers with "lost" until it is deleted.
