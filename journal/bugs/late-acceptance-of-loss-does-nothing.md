# Accepting the loss after a retirement by force reported success and changed nothing

**Found by.** A review of the operator's commands.

**How it showed.** After `node retire --force`, streams waited for the retired disk. `node retire --force --accept-data-loss` then succeeded, and they went on waiting.

**Cause.** Every request to retire a node that was retired already was taken for a repeat.

**Fix.** That request is now refused while streams wait for the node's disk, or a peer may yet turn out to need it. The refusal names `stream recover --all --accept-data-loss`, which needs no disk.

**Why it does not lift the wait.** A stream may have been recovered onto one node meanwhile, and its old members need not have learnt that. Only the wait keeps them from serving it again, as a fork.

**Tests.** `RetirementTest.theLossCannotBeAcceptedAfterwardsAndTheAnswerSaysWhatToDo` and `norWhileAPeerMayYetTurnOutToNeedTheDisk`.

**Cost.** None.
