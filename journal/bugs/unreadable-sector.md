# One unreadable sector stopped the node, each time

**Found by.** The outside review of `90fe847`.

**How it showed.** A disk reports a bad sector as a read error, and not as wrong bytes. At factor 3, every read of the stream that had one stopped the node, and nothing was mended.
One in `manifest-a` kept the node from starting, though `manifest-b` was intact.

**Cause.** Only a failed checksum counted as damage. Any error of the file system stopped storage.

**Fix.** A refused read is treated like a failed checksum wherever there is another copy: the spare manifest or index is used, and a chunk is reported and fetched from a peer. Values that were read together
are read again one by one, so that their neighbours are spared. Since the disk may only be away, nothing is marked as damaged, and [merges go round](merge-destroys-what-it-cannot-read.md) such a chunk.

**Not fixed.** A state, the identity and the journal have no second copy on the node. If one cannot be read the node still stops, and the operator must replace the disk.

**Tests.** Five in `UpkeepTest`, from `anUnreadableChunkSparesItsNeighboursAndIsReportedUntilItIsMended` on.

**Cost.** At factor 1, a read that meets a disk that is only away is told that the history is damaged, where before the node stopped.
