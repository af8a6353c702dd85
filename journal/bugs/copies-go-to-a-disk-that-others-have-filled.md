# Copies go to a disk that another program has nearly filled (open)

- **Found by** the promise check's first judge of promise 123, with seed 14.
- **How it showed.** A node died, and repair put 23 of its 40 replicas on a disk that another file had filled to 92%, beside an empty one. Nothing was lost.
- **Cause.** Placement calls a disk nearly full when its free room is under a ninth of the node's own files. [That was chosen](console-calls-a-nearly-full-disk-well.md) so that a large, shared disk is not shunned, but the manual and the promise speak of the disk.
- **Not fixed.** It needs a decision between those two, and a rule of the registry.
- **Test.** The episode `repair_spares_a_full_disk`, which the check counts as a known issue.
