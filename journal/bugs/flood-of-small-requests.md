# A flood of small requests ended a small node

**What.** Sixteen connections sent frames of 131,000 requests each, to inspect streams that did not exist. That needs only the right to read. A node with a heap of 256 MiB stopped serving, and then ran out of memory. A flood test of the native port found it.

**Cause.** Each request loads an empty replica. One turn of the loop loaded up to 20,000 and evicted 64, so the cache rose to its hard limit, which is over half of such a heap.
Besides, a loop that was full stopped each connection only after its next read, so all of them could complete a frame at once, and a decoded request takes up to twenty times its bytes.

**Fix.** A turn tries to evict twice as many replicas as it loads (`ReplicaCache`). A frame that is completed while the loop is full waits undecoded, and is charged to its caller (`ClientConnection`). The second change alone did not save the node.

**Tests.** `ReplicaCacheTest.evictionKeepsUpWithTurnsThatLoadThousands` and `TransportTest.aFrameIsNotDecodedUntilItsLoopHasRoom`.

**Cost.** An overloaded loop takes the budget's lock for each frame that waits. It was not measured.
