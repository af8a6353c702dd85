# A disk that something else filled stopped the node

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**How it showed.** Another program took all the room on a node's disk. The node stopped at its next spill or save of its identity, though it could have gone on with reads.

**Cause.** Storage treated every failure alike. That is right for a flush, after which nothing can be trusted. A write, a creation or a rename that is refused for want of room leaves nothing in doubt.

**Fix.** Storage's own threads repeat such a change until it succeeds (`WaitingVolume`), and meanwhile report no free space, so appends are refused. Reads go on, and the journal overwrites the segments that it has, which serves elections and deletions.
The periodic save of the identity, which runs on an event loop, is skipped. A stop ends the wait, and does not resume a spill that has failed. A failed flush still stops the node, whatever its reason, so a file system that reports a full disk only then, such as NFS, gains nothing.

**Tests.** `FilledDiskTest`. The simulator has no threads that could wait, and its failing disk also fails flushes, so it does not cover this. By hand, a node on a tmpfs that `dd` had filled served reads and a deletion for over a minute, and took appends again once the file was removed.

**Cost.** Once the journal has used its segments, which takes 2,000 flushes or more, the node is like one with a stalled disk until there is room. Deleted history is freed only then. No format changed.
