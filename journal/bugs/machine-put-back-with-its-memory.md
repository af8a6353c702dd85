# A machine that was put back with its memory passed for one that had only paused

**Found by.** A reviewer of the [proof by shared memory](restart-beside-a-dead-peer.md), for a process that starts on such a machine. The case of a process that wakes in it was found by its developer, by reading.

**How it showed.** A virtual machine was reverted to a snapshot that included its memory. If the snapshot held no process, the shared memory vouched for the old disk, and the node started without asking its witnesses.
If it held a running process, that went on under the same boot number, and nothing was checked at all. Either way a stream at factor 1 came back shorter and gave its positions out again.

**Cause.** A disk was compared with what others knew of it only at a start, and only if the machine had rebooted. Nothing on a machine can show that all of it has gone back in time.

**Fix.** Others can show it.
- A start that its machine vouches for now hears those of its witnesses that are running. It still waits for none that is down.
- Every frame between peers, and each answer of the registry to a heartbeat or a change, says how far its sender has heard the receiver come: its latest heartbeat, and its journal's position in this boot and the one before.
  A node that is told of a future that it has not had stops before it reads the rest of that frame (`RollbackDetector`). It strikes the boot from its directory, so that the next start finds the disk old, even if the journal has grown since.
- Peers drop what a node sends under a heartbeat that is ten seconds older than one that they have heard, except for pings. So a leader that wakes cannot feed a follower before it has been told.

**A hole in the first fix.** It compared only heartbeats within a boot, and those go on being counted while a node is cut off. A tester who attacked the fix kept a machine out of touch for as long as the time that it had lost, and it was never found out.
Positions are now compared too.

**Tests.** `PutBackWithMemoryTest`. A running process cannot be copied in the simulator, so those cases plant with the peers and the registry what they would have heard of the lost minute. No real virtual machine was reverted.

**Cost.** About 15 bytes in each frame between peers, and wire version 7. A process that was killed and has streams at factor 1 starts up to half a second later.
A running node that is reverted loses its id even if nothing was written meanwhile, and its streams at factor 1 must then be recovered from its directory.

**What remains.** If nobody who heard the lost time is within reach, a reverted machine and a paused one look the same to everybody, and a paused one must go on. So no fix is possible for that.
That includes peers that have restarted since, for anything but a start with streams at factor 1, and a machine that, before anybody hears it again, has run for as long and written as much as it lost. Members of the registry have no such check.

**Since then.** A stream at factor 1 [waits for witnesses that are down](../starting-without-witnesses.md), whatever its machine remembers, and a witness that restarts recalls from its file how far its owners had come.

Members of the registry now have the check too (`MemberRollbackDetector`). A leader that wakes in its old term writes other entries at indexes that its followers already hold, and Raft takes them for duplicates.
Comparing the ends of the logs would not do, since the woken leader's log grows past the followers' while it is cut off. Counting the answers that it has had does, as `testing/spec/model/putback.pml` shows.
It costs about 40 bytes for each exchange. The counts are in memory, so a peer that has restarted since cannot tell. `MemberRollbackDetectorTest` and `ProvenDiskTest` plant the lost exchanges; no real machine was reverted.
