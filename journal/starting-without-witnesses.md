# Starting without the witnesses

**Problem.** A node with any stream at factor 1 did not start until its witnesses had testified. So a cold start, one node at a time, never got past the first. To keep that wait bearable, three kinds of silence counted for the disk:
a retired witness, a witness without its file, and a dead witness if the owner's machine had not rebooted. Each let an old disk serve a shorter stream with no error.

**Options.**

| option | verdict |
|---|---|
| Keep the wait, and close the three holes | More nodes would not start, and their replicated streams would wait with them. |
| Boot, and let the streams at factor 1 be led but never acknowledged | An election writes a mark. A recovery would then rank the short log above the true one. |
| Boot, and neither lead nor move those streams until the testimony is in | Chosen. |
| Also serve the streams at factor 1 that are created meanwhile | Safe, but they would be lost with the disk if it turned out old. They are created on another node of their slot instead, and wait only if all of those do. |

The start still waits up to 2 s for witnesses that are running or starting, so in the usual case an old disk is never given a boot.

**When the testimony comes late, and the disk is old.** The node has been serving replicated streams, which is safe, since their peers prove them. It could go on so, but its streams at factor 1 would then wait for ever, and the outcome would depend on who started first.
So it stops, and its disk is old like any other. The true disk cannot simply be put back, since it lacks what the old one has done since. Nothing is lost by that: the streams are recovered from the true disk.

**What the registry must remember.** The journal grows while the node waits, so testimony is held against where it ended at the first unverified boot (`UnverifiedDisk`). That outlasts crashes and clean stops.
Such a node gets no panel, since a witness keeps only the latest position of each node and would overwrite the evidence.

**Telling a lost file from an empty one.** Every boot now leaves an entry in the file. A start without any shows a loss, and the registry notes its own position then. That witness counts again for an owner that has reported since.
A flipped bit in the later half of the file used to pass for a torn save, so each half now has its table twice, in the same write.

**A hole that the model found.** With four boots: the old copy boots unverified and grows its journal, the true disk boots and is verified, and the old copy starts again, all before any heartbeat. It then passed under the true disk's verdict.
The registry now remembers which boots ran on a copy that was superseded.

**Cost.** A process that dies together with its witnesses now holds its streams at factor 1, even if its machine ran on: that machine and one put back with its memory hold the same bytes.
In a cluster of three, one lost disk beside a crash holds the others' streams at factor 1 until the operator [vouches](vouching.md). A retirement no longer ends that wait, even with `--accept-data-loss`.
A node of the first release that never witnessed anything has no file, so the upgrade of its directory makes one. A file that is there and cannot be read counts as lost, then too.

A snapshot that is started while the original and a witness are cut off now boots too. It serves no stream at factor 1, and the original may go on acknowledging those with that witness, so nothing forks.
But both disks then count as old, and those streams are lost until they are recovered from the original's (`CloneTest`). Before, the snapshot did not start and the original went on.

**Tests.** `MissingTestimonyTest`, `WitnessesTest`, `PutBackWithMemoryTest`, `PowerCutTest`, and `testing/spec/model/witnesses.pml`.
