# The survivors of a registry could not be brought back

**Found by.** The outside review of `90fe847`.

**What.** `--trust-this-directory` did not help if one survivor had been suspended before the others stopped, or if two of three disks were lost. No leader was elected, `/healthz` named no obstacle, and no node could start again.

**Cause.** The option only dropped the floor. The configuration still named voters that were gone.

**Fix.** A member that is vouched for makes itself the only voter if, after 10 s, those that answer can elect nobody and it has the best log among them. It must have heard from every member in its `--registry`, or from a majority if it is one of two voters.
The dropped voters count as suspended, and join again by themselves. If the survivor lacks commands that a node has seen, [the registry stops](registry-behind-its-nodes.md). A member without a majority names those that it lacks.
This step rests on the operator's word, so the model does not cover it.

**Tests.** In `RejoiningTest`, `survivorsThatAreVouchedForServeAgainThoughOneHadBeenSuspended` and `theOnlyDiskThatIsLeftSaysWhomItLacksAndOnTheOperatorsWordFillsTheOthers`, and one case in `RejoinSurveyTest`.

**Cost.** A member's `/healthz` now fails while it has no majority, and a vouched member's until there is a leader.

**Still open.** A survivor that lacks a command which a node has seen [stops for good](no-way-on-from-a-registry-that-is-behind.md).
