# Rebuilding a lost registry from the nodes

## The problem

The only way on from a lost registry was `backup salvage` into a new cluster. That copies every event. At the restore's 157 MB/s, Hearthline's 330 TB would take 24 days. Yet every replica stores its stream's record, so only the records need be copied.

## Options

| option | why not, or why |
|---|---|
| Rebuild beside running nodes | A new protocol: nodes would go on making ballots while they are asked. Not built. |
| Restore the registry from a copy of its own | It is behind the nodes by the time it is needed, which is the case that stops a registry today. |
| Keep the cluster's id | Clients and backups would carry on. But nothing would fence an old member or a node that was left out, and epochs are used again. |
| **Stop all nodes, merge their inventories, new id** | Chosen. The result equals a run in which the registry's last commands never arrived. |

An earlier design had `registry run --rebuild`. It is not needed: a new registry refuses old directories by their id, and the first step of a rebuild refuses a registry that any node has joined.

That design also used the export only for streams that no inventory knows. But an exported record is one that the registry really had, so it can compete like any other. That is simpler, and it keeps changes that only the registry makes, such as a confirmed reset.

## What the nodes had to learn

Going through the registry's tables found five things that were on no node, and that an export an hour old would get wrong. They are now `NodeFacts` in the identity.

- **The feed's setting.** With the export's, a feed that had been disabled would come back and silently lack events.
- **The age clock's downtimes.** Without them, events from just before a crash would expire early by the length of the downtime.
- **Where an unverified disk ended.** An old copy that has booted has a higher boot than its witnesses know, so it looked sound.
- **Whom a vouch has excluded.** Otherwise an excluded copy would be freed unsaved. Saving every copy that has left would have written out half a minute of a wave. Such a copy is now saved whole, since the rank of the log that stayed is gone.
- **The other nodes' names**, so that a missing directory is refused by name.

A feed's id is a position in the registry's log, and `feed enable` waits for heartbeats beyond it. The new log begins at 1, so the rebuilt registry adds an offset. The feed also counts vouches, and a count that began again at 0 would hide the next few from every group. So a rebuild counts as a vouch, and leaps past any earlier count.

## What the model found

`rebuild.pml` adds one step to the model of a stream. Taking one disk's record, the export's, or the last settled one each fails within 4,000 states, and so does ignoring that missing nodes may have been promoted.

I had written a second such rule, for two missing nodes that might have gone on after an exclusion. The run without it held. An exclusion's epoch opens only with every member that stays, so one at hand always knows of it. The rule is gone, and a run shows that it would be needed if a majority were enough.

With a comparison for every node after the step, four runs passed 12 million states unfinished. Sound disks need none, and without it they take 13,000 to 450,000.

## What the simulator found

The first 1,205 seeds with the fault had nine failures, and the next 1,860 had five.

| what | cause | fix |
|---|---|---|
| A sound disk was called old at its start, in two seeds | Its last frame was only in the page cache, after a failed flush. The inventory counted it, and a power cut took it. My first fix was to flush during the inventory, which cannot help there. | A disk may end anywhere from the start of the last frame on, unless another node has seen it further. |
| Events expired up to five minutes late, in six | The identity has the age clock only every ten minutes while the registry is up. | The clock goes into the file of what the node has heard, every five seconds. I first did so only for nodes with limits, and a seed set a limit after the rebuild. The node flushes its `.mark` file twice a second anyway. |
| A node could never join, in one | Its old directory had been turned away, so it joined under the former cluster id, crashed, and asked again. | Only a directory that has had a boot needs an inventory. |
| A lost stream named a member that lacked its events, in one | It had been promoted unheard onto the missing node. | The promoted record is taken whether or not the old quorum is lost. |

The other three were faults of my own checks. One took a feed for active that no node had run under. Two did not grant what a crash during an outage of the registry has always cost: the seconds since the clock was saved.

A third run of 1,388 seeds had two more. A witness that held events lost its disk right after the rebuild, so its owner needed a vouch, as after a power cut. The simulator vouches only for panels that it knows, and had not been told of the rebuilt one.

## What stays open

- A copy of a disk that only the lost registry knew to be old cannot be told from the latest. The manual says so, and so do `registry rebuild` and `backup salvage` when they end. "Exit otherwise when unproven" was considered again, and nothing short of never exiting with 0 would do. Take two of a stream's three directories from a snapshot, while the third node was cut off. All three then have the very bytes that they would have after a power cut at the moment of the snapshot, for which 0 is right. One old directory among current ones costs nothing even if it goes unnoticed, since a salvage takes the best log, and after a rebuild each node compares its replicas with its peers before it votes. One run on real processes bore that out: 30 streams at factor 3, one node far behind, and one given a copy from just before a crash. Both commands exited with 0 and lost nothing, and those two nodes took no append until the third had started.
- A backup's directory belongs to one cluster id, so the first backup after a rebuild is a full one. Accepting the former id would be wrong after a rebuild that left a node out, since a stream may then begin again.

## Speed

Each row is one run of `bin/time-rebuild STREAMS 3`: three nodes on seven busy, shared cores. Other work differed between the runs, so they do not show how the time grows. Two million streams have not been timed.

| Streams | Inventories | Rebuild | Until all nodes are ready | In all |
|---|---|---|---|---|
| 200,000 | 5 s | 10 s | 34 s | 48 s |
| 1,000,000, with the data in memory (`/dev/shm`) | 8 s | 18 s | 17 s | 43 s |

With a million streams, an inventory took 29 MB and the export 28 MB.
