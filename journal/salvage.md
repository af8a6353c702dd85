# Getting streams back from a disk that was set aside

**Problem.** An old or damaged disk is set aside whole, and its streams at factor 1 are lost, although nearly all their events
are still in that directory. Storage could read it, but no command did.

**Options.** Only the last was built.

| way | why not, or why |
|---|---|
| Recover the stream empty, then append the events again | A writer that has been retrying would take position 0 first. Readers would see a short stream, and times would change. |
| Copy into a stopped node's store | Takes down the streams that the node has been given since. |
| Send the events to a node that the lost record does not list, then recover onto that node (chosen) | The registry's compare-and-set is the one step that clients see. |

The copy is kept under a tombstone of the lost epoch, so no new rule was needed: a record that makes the node the quorum keeps it,
and any other drops it. `SalvageTest` runs it on real processes, for an old disk and for one with a damaged identity.
The simulator salvages in about one seed in eight. The model does not include it.

**Limits.** Each part costs
one registry read and one flush, shared among 64 streams at a time; its speed on a large disk has not been measured.

## Knowing that no directory is missing

`backup salvage` has no registry to tell it who the nodes were. It asked for every node that had had a witness, and knew a directory's node only from a stream that it had led last.
So it exited 1 with everything saved, for a node whose streams had all moved away, and for ever after any node had been retired.

| way | why not, or why |
|---|---|
| An option that names nodes to ignore | The operator would have to know, with the registry gone, which ids had been retired. |
| Note every node that the view shows as retired | A node that was retired by force may have the only copy of its lost streams. The salvage would exit 0 without them, and the new cluster would give their positions out again. |
| **The identity file has the node's id, and the nodes that were retired with nothing lost** | A witness asks for the cluster's status when it sees one of its nodes retired, and again for as long as streams stay lost. |

A directory that the first release ran last has neither, and is judged as before.
Its id is also narrowed down by the quorums of its replicas: three directories that can only be nodes 1, 2 and 3 are those nodes.

Witnesses hear of a retirement up to a second late, and a cluster that died in that second asked for a directory that its operator had been told was no longer needed. The node that answers `node retire` now notes it first.
A retirement of which no running node has heard is on no disk, so the salvage still exits 1, and says that this may be the reason.
