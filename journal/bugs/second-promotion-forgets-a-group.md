# A second promotion forgot a group that had not run since the first (open)

**Found by** an outside test of promotions, by a model.

**How it showed.** A group had no worker between a promotion and the way back. On the third cluster it passed for a new group, began at the end, and was told nothing.

**Cause.** `GroupNotes` lists the groups of the source's present feed, and not the notes that the source has inherited and nobody has taken.

**What to try.** List those notes too, and write each open one to the standby as a note that names no feed. There was no time to try that.

**Test.** `MirrorIssues.aGroupThatTheSourceHasInheritedIsPassedOn`, which is expected to fail.
