# Names with one hash stalled a node

**Found by.** The outside review of `90fe847`.

**How it showed.** A client with a read-only token asked for some tens of thousands of streams that did not exist. Other clients' appends then took seconds, or were not served at all.

**Cause.** A name's hash is a CRC, so equal hashes are easy to make, and they all go to one loop. The table of replicas and the index of storage's buffer probed linearly on that hash, so each name was compared with all before it.

**Fix.** Both tables use SipHash under a key that each process draws at random. The CRC still chooses the slot and the loop. The JDK's maps were safe, since they fall back on the order of the names.
The key does not come from the simulator's seed, and need not: neither table is walked in the order of its hashes.

**Tests.** `namesWithOneHashCodeCostNoMoreThanOthers`, in `ReplicaTableTest` and in `NameIndexTest`.

**Cost.** One more hash of the name for each request. It was not measured. No format changed.

**One more table.** A gRPC BatchAppend kept its waiting appends in a JDK map whose keys have no order, so names with one hash code held up a thread that other callers share. It is now a sorted map (`CollidingNamesTest`).
