# There was no way on from a registry that was behind its nodes

**How it showed.** One member of three died, the others created a stream, and then they lost their disks. The survivor was started with `--trust-this-directory`, a node showed that it lacked a command, and it
[stopped, as it must](registry-behind-its-nodes.md). From then on no stream could be created or moved and no node could start, for good, though every event was on the nodes' disks.

**Who found it.** The developer of [the rescue from one survivor](vouched-survivors-elect-nobody.md), by reading.

**Cause.** `stream recover` could read a node's directory, but only for a stream that the same cluster's registry called lost.

**Fix.** The streams go on in a new cluster. `stream recover --all --former-cluster ID` reads the records in the stopped nodes' directories, and enters each stream in the new registry as lost (`AdminRequest.Inherit`),
with the retention of its latest record and the epoch after that. The ordinary recovery then ranks the copies of all directories as an election would. [operations.md](../../docs/operations.md#when-the-registry-is-gone) has the steps.

No rule of replication or of the registry's members changes. No epoch goes back within a cluster, and no node, client or token of the former one is heard in the new one. A stream cannot fork between the two,
since the command refuses a directory on which a node still runs, and a node that has stopped cannot start without its registry. That does not hold for a directory that was copied while its node runs on.

**Tests.** `FormerClusterTest` with real processes, and `InheritanceTest`.

**Cost.** The streams are down while all their events are copied, through one process, and come back at factor 1. That suits a small cluster; for millions of streams it has not been tried. Settings, tokens and waves are not carried over.
There is one new admin request.

**Why the registry does not go on in place.**

1. *Accepting the loss* would deny streams that exist, create them again on other nodes, and give out epochs a second time. That forks streams.
2. *Going on if only ticks and heartbeats are missing* needs the missing commands to tell that. Heartbeats also carry the disk positions and shunned peers that later boots rely on.
3. *Rebuilding from the nodes' replicas* was worked through, and cannot be made right in general. Take two histories that differ only in a last command, committed by the two members whose disks are gone.
   If it revoked a token or retired a node, and no node has stored that, all surviving disks are the same in both, and any registry that goes on is wrong in one. If it admitted a node that then took a stream at factor 1
   and is now down, nothing says that this node must be waited for, and the stream would be created twice. And where the registry was a disk's only witness, an old copy of that disk would pass.
   Each could be covered by the operator's word, but then old processes, messages and clients would still share ids and epochs with the new history. A new cluster id ends all of them at once.
