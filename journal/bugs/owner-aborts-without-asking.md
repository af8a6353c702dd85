# An owner on an old disk aborted its move, and with it events that three disks had acknowledged

**Found by.** The outside review of `90fe847`.

**What.** A stream was growing from one node to three when the registry stopped. Appends went on under the joint ballot, each flushed on all three. The owner came back on a snapshot from before them,
or with a bad bit in its last journal frame. It aborted the move, the sync nodes deleted their copies, and the positions were given out again.

**Cause.** A lone owner aborts any plan that it finds on its disk, and did so without asking the sync nodes what they held. The simulator and the model both forgave the loss, as that of a quorum of one.

**Fix.** After an unclean stop the owner first asks every sync node that it needs where its log ends, and adopts the best (`SyncNodeSurvey`). Nothing else may end the plan before that, neither a full target nor a change of retention in doubt.
The model now forgives nothing that was committed under a joint ballot of the present plan, and fails with `BREAK=ABORTS_UNASKED`. The simulator forgives only what no sync node holds.

**Tests.** `JointCopiesTest`, and `LeftCopiesTest.anOwnerOnAnOldDiskWaitsForItsSyncNodesAndTakesBackWhatItForgot`.

**Cost.** If a lone owner crashes in mid-move and a sync node is down too, the stream waits for that node, as it would at factor 3. It is listed as waiting, and retiring the sync node needs `--force`. Peers have two new messages.
Asking only the nodes that answer would not have waited, but loses the events whenever the owner is back first.

**What remained.** If the registry committed an abort and its answer was lost, appends went on under the joint ballot, and an owner on an old disk then asked nobody. The same went for a promotion onto a single node.
[Witnesses](old-disk-passes-for-good.md) have since closed both. They expose the old disk before the owner can take anything back, so the stream is then lost until it is recovered from the copies.

**A bug that keeping copies caused.** In that case the owner gives a position out again, and a copy that had left could later mend it with the forgotten event. A replica that finds itself alone after a restart now stores where its log ended
(`DivergencePoint`, a few bytes in its state), and takes no mend beyond that from a copy of that time. `LateAbortTest` shows it. The model has no mends.
The first version kept only the latest parting, and refused every mend from before it; seed 9104400 found a stream that stayed damaged for that (`DivergencePointTest`).
Nor did a node that joined the stream later [know of the parting](later-owner-takes-a-forgotten-mend.md).
