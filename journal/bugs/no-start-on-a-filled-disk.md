# A node did not start on a disk that something else had filled

**How it showed.** Another program took every free byte, and the node was then killed. Each start failed for want of room, so its streams could be neither read nor deleted, though a node that had kept running would have served them.

**Who found it.** The developer of [the fix for a running node](filled-disk-stops-a-node.md), by reading.

**Cause.** A start after a crash [copies the journal's last segment](failed-flush-trusted.md), saves its identity, and spills what it has replayed if that fills a buffer. It made room by deleting its own garbage, and there may be none.

**Fix.** A node keeps a file of 10 MiB that only holds room (`Reserve`). A start that lacks room deletes it, and takes it back before the node runs, so the next start has it too.
A replay whose spill does not fit stays in memory, up to three buffers, and the running node spills it once it can.

**Tests.** `StartOnAFilledDiskTest`. By hand, a node on a full tmpfs was killed and started three times, served reads each time, and took appends once there was room.

**Cost.** 10 MiB of each node's disk, written at its first start. A directory from an earlier version gets the file at its next start. The simulator has no reserve, since its disks take writes beyond their capacity.

**Rejected.** Deleting the journal's next segment needs no new file, but a node that has run on a full disk has used that up.
