# There is no way on from a registry that is behind its nodes

This one is open (`bin/known-issues lone-registry-survivor-stops-for-good`).

**How it shows.** One member of three dies, the others create a stream, and then they lose their disks. The survivor is started with `--trust-this-directory`, a node shows that it lacks a command, and it
[stops, as it must](registry-behind-its-nodes.md). From then on no stream can be created or moved and no node can start, though the nodes that run go on serving.

**Who found it.** The developer of [the rescue from one survivor](vouched-survivors-elect-nobody.md), by reading.

**Why the registry does not go on in place.**

1. *Accepting the loss* would deny streams that exist, create them again on other nodes, and give out epochs a second time. That forks streams.
2. *Going on if only ticks and heartbeats are missing* needs the missing commands to tell that. Heartbeats also carry the disk positions and shunned peers that later boots rely on.
3. *Rebuilding from the nodes' replicas* was worked through, and cannot be made right in general. Take two histories that differ only in a last command, committed by the two members whose disks are gone.
   If it revoked a token or retired a node, and no node has stored that, all surviving disks are the same in both, and any registry that goes on is wrong in one. If it admitted a node that then took a stream at factor 1
   and is now down, nothing says that this node must be waited for, and the stream would be created twice. And where the registry was a disk's only witness, an old copy of that disk would pass.
   Each could be covered by the operator's word, but then old processes, messages and clients would still share ids and epochs with the new history.

**Built, and taken out: going on in a new cluster.** A new cluster id ends all old processes, tokens and messages at once. An option of `stream recover` read the records in the stopped nodes' directories, and entered each stream
in a new registry as lost, with the retention of its latest record and the epoch after that. The ordinary recovery then ranked the copies of all directories. With real processes and 310 streams, every event kept its position,
id and time, and a deletion held. It was taken out because it is a new feature, with a new admin request, and not a fix. It also copied every event through one process, and could not tell that a directory had been left out.
It is commit `fb4021f4`.

**The way on now** is [`backup salvage`](../../docs/operations/backup.md#salvaging-into-a-new-cluster). It ranks the copies in the same way, but writes an ordinary backup, so it needs no request of its own, and streams come back at their factors.
A directory does not store its node's id, but any replica that it was the last to lead shows it. A node that some witness file names, and no directory is, is reported as missing. Going on in place stays open.
