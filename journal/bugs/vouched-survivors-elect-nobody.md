# The survivors of a registry could not be brought back

**What.** `--trust-this-directory` did not help if one survivor had been suspended before the others stopped, or if two of three disks were lost. No leader was elected, `/healthz` named no obstacle, and no node could start again.

**Cause.** The option only dropped the floor. The configuration still named voters that were gone.

**Fix.** A member that is vouched for makes itself the only voter if, after 10 s, those that answer can elect nobody and it has the best log among them. It must have heard from every member in its `--registry`, or from a majority if it is one of two voters.
The dropped voters count as suspended, and join again by themselves. If the survivor lacks commands that a node has seen, [the registry stops](registry-behind-its-nodes.md). A member without a majority names those that it lacks.
This step rests on the operator's word, so the model does not cover it.

**Tests.** In `RejoiningTest`, `survivorsThatAreVouchedForServeAgainThoughOneHadBeenSuspended` and `theOnlyDiskThatIsLeftSaysWhomItLacksAndOnTheOperatorsWordFillsTheOthers`, and one case in `SurveyTest`.

**Cost.** A member's `/healthz` now fails while it has no majority, and a vouched member's until there is a leader.

**Still open.** A survivor that lacks a command which a node has seen stops for good (`bin/known-issues lone-registry-survivor-stops-for-good`). Three ways on were thought through, and none was built.

1. *Let the operator accept the loss.* The registry would deny streams that exist, create them again on other nodes, and give out epochs a second time. That forks streams, which is worse than stopping.
2. *Go on if only ticks and heartbeats are missing.* Heartbeats carry the disk positions and the shunned peers that later boots rely on, and nothing shows that no retirement or revoked token is among the missing commands.
3. *Rebuild from the nodes.* The registry would refuse everything until every node that is not retired had sent its view, its boot number and the record of each of its replicas, and would keep the highest epoch of each stream.
   The operator would repeat the lost changes to settings and tokens. This looks sound, but it is a new protocol on both sides, and needs a model first.
