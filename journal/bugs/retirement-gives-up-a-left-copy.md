# A retirement without force gave up a left copy that was the only readable one

**Found by.** A reviewer of the [fix to `safe-to-restart`](safe-though-its-disk-is-needed.md), which waited for left copies while `node retire` did not.

**How it showed.** A stream at factor 1 had moved, and its new owner's copy was damaged. The node that it had left would have mended that within a minute, but was retired without force, or by a start on an empty directory.
A node was also retired without force while all the new nodes of a stream that had left it were dead, at any factor.

**Cause.** A retirement counted a left copy only if its stream was lost already.

**Fix.** A left copy that has not been freed now counts unless its stream has two members or more, and a majority of them is proven and has reported on the retirement's probe (`SoleCopies`).
A single copy never stands in for it, since only reading that back shows damage. Force counts these streams, and `--replace-lost-disk` still passes, since that disk is gone.
So that a drained node can still be stopped and retired at once, `node drain --watch` now waits until the node has freed its copies of streams at factor 1. It exits 1 if none is freed for 90 s.

**Tests.** `LeftCopyRetirementTest`, and `RetiredDiskTest.aNodeThatWasDrainedAtFactorOneIsRetiredOnceTheWatchHasEnded` among the system tests. The model does not cover the operator's commands.

**Cost.** The watch of a drain at factor 1 takes some 30 s longer. A node that dies within that time needs `--force`. Retiring a node with left copies takes about a second more, for the probe.

**A bug in the fix.** A tester found that after a power cut a dead node with a left copy could never be retired, even by force. The retirement waited for reports from members that were themselves waiting for that node's word.
Such a member now counts as unsound at once. The test is `LeftCopyRetirementTest.forceEndsTheWaitAfterAPowerCutThatItDidNotSurvive`.

The fault run's drain episode stopped the node the moment that the wave was done, and retired it without force, which is now refused. It still stops the node then, and checks that every stream serves. It then lets the node free its copies, and retires it.
It also reads why a start beside a paused peer was refused. It now knows that the left copies are listed there but are no reason, since `--replace-lost-disk` accepts them.
