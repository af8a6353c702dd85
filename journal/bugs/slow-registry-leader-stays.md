# A registry leader with a slow disk did not give way

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**What.** Each flush of the registry's leader took 1.2 s, and both followers were sound. In 30 s no stream could be created, and the cluster's status did not answer.

**Cause.** The leader [gave way](registry-hangs-on-its-leader.md) only after 2 s with no flush at all. A request waits for the flush that is under way and then for its own, and its caller gives up after 3 s.

**Fix.** A leader whose flushes end more than an election timeout after those of a majority without it, one after the other for 5 s, falls silent for the rest of its term. It does not if it is ahead of them at any moment,
as it is when all disks are slow. No rule of the model changes.

**Test.** `SlowDiskDetectorTest`.

**Cost.** Such a disk now causes an election, even if it would have recovered.
