# An append waited for a stalled disk without a deadline

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**What.** A node whose disk had stalled left requests unanswered for as long as the stall lasted, if their stream was not in memory. P4 promises an answer within 2 s.
The documents took that back for a stalled disk, and the simulator stopped its clock meanwhile. Without that excuse, 3 seeds of about 1,000 failed.

**Cause.** Every queue that a call can wait in gave it up after 1.5 s, except the wait for its replica to be loaded. An answer from the registry waits for that too, if the replica has been evicted meanwhile.

**Fix.** `Router` and `PendingLookups` time those calls out too, with a redirect that says that nothing was stored. The simulator now times a node whatever its disk does.

The first fix missed a conditional append whose expected position is read from the disk before it is told of a conflict (seed 5501079). That times out too, and further ones are refused while the read is stuck.
A read of history [waits for longer](read-waits-for-a-stalled-disk.md), so that it succeeds on a very slow disk.

**Tests.** `SlowNodeTest.anAppendDoesNotWaitForItsReplicaToBeLoadedFromAStalledDisk`, and the test after it.

**Cost.** A call whose load takes over 1.5 s is sent again by its client, where it used to be served late.
