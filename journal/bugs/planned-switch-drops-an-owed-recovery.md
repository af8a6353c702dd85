# A planned switch drops a recovery that a group is owed

**Found by** an outside test of [the fix for groups that are ahead](group-ahead-of-the-standby-is-told-nothing.md), by a model, on real processes.

**How it shows.** A group handled events that the mirror had yet to copy. Their disk was lost, and the stream was recovered while the group was stopped. A promotion that lost nothing followed, and the group was told nothing.

**Cause.** The standby never had those events, so its feed has no cut. The promotion marks a group's note as whole by the mirror's lag alone.

**Still open.** No fix has been tried. The mirror could void the note of each group that has yet to pass a recovery's notice at the source, since it reads their checkpoints anyway. Until then the manual has the operator let every group catch up first. `MirrorIssues` shows the fault.
