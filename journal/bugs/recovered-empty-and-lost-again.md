# A stream that was recovered with no events could not be recovered again

**What.** 276 streams at factor 1, all deleted or emptied, were recovered from a set-aside disk onto one node. Six seconds later that node's disk was taken out too, intact.
`stream recover --from-dir` then said "no copy survives" of all 276, and they went on answering "lost". No kept event was lost, and `--empty-on` would have brought them back.

**How found.** By fault-run seed 438 at cf1b7e8, in an independent check. It needs two lost disks in a row, and streams that nothing touches in between.

**Cause.** A recovery that keeps no event gives the new owner nothing to store. Its log stays empty until the first request makes it elect itself, and the command cannot tell an empty log in a directory from no log.

**Options.** Counting an empty log as a copy is unsafe, since a node that the stream once moved away from has one too, and the stream would come back empty from the wrong disk.
Restoring a log with no events, but with the old copy's end, would not cover `--empty-on`. So the command now asks the stream for its retention after the registry's change. The owner must write the first entry of its ballot to answer that.

**What is left.** If the command is interrupted between those two steps, the first directory is still the one to give. `SalvageTest` has the case.

**What it taught.** A procedure has not ended until its result is on the disk that the next procedure will read.
