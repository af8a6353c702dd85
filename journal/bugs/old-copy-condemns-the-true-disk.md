# One start on an old copy condemned the true disk

**Found by** an outside test of the admitted faults, at 70ac8b2b.

**How it showed.** A node started once on an old copy while its witnesses were down. Its true disk was then refused as old, and its streams at factor 1 needed a forced retirement and a recovery.

**Cause.** The copy's heartbeats raised the boot number that the registry holds against every later start.

**Fix.** The boots of an unverified copy do not count against a longer disk, as long as the copy has reported no position beyond the one that it started at (`DiskVerification.bootToReach`).
No disk starts behind a reported position, so the simulator's check of that is unchanged. Three rules go with it:

- The longer disk does not inherit the copy's farewell, and so has to prove its replicas.
- A disk that is known to be old may change no record. Its last half second would otherwise report a position.
- A node does not let a witness drop events that lie beyond its disk's end (`HandBackReceiver`). Without this rule, a second and longer copy served the stream without its last acknowledged event, in the simulator and in the model. Events from before the last admitted boot no longer keep a witness from counting, since they may lie beyond the end of a sound disk.

**The attempt that was dropped** is [a patch](../variants/true-disk-after-an-old-copy.patch) that also took back the positions which the copy had reported, and left it to the peers to restore what it had acknowledged.
By reading, it loses events in two ways. Two members of a stream can each run on a copy, acknowledge an append together, and each go back. And the report that lets a witness drop its events can share a request with creations, which the patch took back.

**Wrong guess.** That attempt took it that a copy's journal always grows. It grows only when a replica changes or the node witnesses for another, and a copy whose peers are down does neither, unless a stream is created on it.

**What remains.** A copy that has reported a write still makes the true disk old. Each disk may then have acknowledged events that the other lacks, so the streams are recovered from both.

**Why that is still open.** This is by reading, and nothing more was built. The true disk has every event of its streams at factor 1, so a fix is not impossible. But it lacks what the copy acknowledged, promised and witnessed, and the reported position is what let others stop covering for that: a peer that the copy has fenced is not compared with at the next start, and a stream may have been moved onto the copy.
A safe fix must therefore give the disk a new id for everything but those streams. That is the forced retirement and the recovery, done with no command, and the recovery would have to learn to judge a directory by the testimony from before the copy's boot.

**Tests.** `TrueDiskAfterCopyTest`, and `witnesses.pml`, which now has two different old copies. `FrozenStreamIssues.theTrueDiskServesAfterAnOldCopyHasAcknowledgedAWrite` is expected to fail.

**Cost.** None in speed or formats. It waits for the third cluster version.
