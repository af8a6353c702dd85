# The status did not count a half-restored stream

**Found by.** A review of the guarantees against the code.

**How it showed.** After a restore had been killed, its streams refused appends. But `node list` called the cluster healthy, and `stream list --waiting` was empty.

**Cause.** The registry counts streams by their nodes' state. A record says where a restore is to end, and only the nodes know where the stream does.

**Options.**

| option | verdict |
|---|---|
| Nodes count such replicas in their sweeps | A restore creates streams ahead of filling them, and no node has heard of those. |
| The leader reports when a stream reaches its end | A crash loses the report. Having repair ask again would scan every node's records for as long as a restore runs. |
| Count every stream that was created with a cut, until the restore says that it is whole | The command line of 0.4.0 never says that, so its streams would wait for good. |
| **The restore names the streams that it begins, and those that it ends** | Chosen (`NoteUnfinished`). |

**Fix.** The note is a bit of the stream's row. The stream counts as waiting while it has that bit and its record can keep appends out, so giving the restore up ends the wait too. `stream list --waiting` asks the nodes, and names only those that are really short. It needs cluster version 5.

**Cost.** Each restored stream's row is written twice more, in batches of up to 500. A cluster is not healthy while a restore runs.

**What stays.** A killed restore may leave streams counted that were whole already. One that is killed just after it has created a batch leaves that batch uncounted, and so does a restore by an earlier release.

**Test.** `KilledRestoreTest` checks the count and the list after each kill, and the count after each way out.
