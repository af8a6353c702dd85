# A power cut took a directory that had just been moved

**Found by** an outside test of the core, by a model, on a real ext4.

**How it showed.** A stopped node's directory was moved to another volume with `mv`, and the node was started there. The power failed some seconds later. Its files were then empty, the node did not start, and its sealed history at factor 1 was gone.

**Cause.** `mv` flushes nothing, and a start took whatever it could read for durable.

**Fix.** A node or a registry member flushes every file and folder of a directory that is new to its place (`CopiedDirectory`). The lock file holds its own inode and time of birth once that is done.

| option | verdict |
|---|---|
| Flush all at every start | Even a clean file's flush can reach the device, and a large node has thousands. Every restart on a slow disk would pay. |
| `syncfs` | It waits for all that other programs have written to the volume. |
| Flush the files that have changed lately | It depends on the time of day, and a crashed node always has some. |

**Found in the fix.** The first version wrote the lock file at once. `ReleasedDataTest` showed that this changed a directory which the server then refused, so it now waits for the server's first write.

**Cost.** The first start after a copy, or after the upgrade, flushes each file once. So does every start on a file system that keeps no time of birth.

**What stays.** Files that are copied into a directory whose lock file stays in place are not noticed. A power cut between the `mv` and the start is beyond the server's reach.

**Test.** `CopiedDirectoryTest` checks that a copy is noticed. Only the outside script cuts the power.
