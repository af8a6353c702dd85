# `node retire --force` missed a peer that had just died, and counted only afterwards

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**What.** Two members of a stream died together, and one was retired by force within 2 s. The stream later went on without a warning, though its last event may have been only on those two.
The command also said how many streams it had given up only once that could not be undone.

**Cause.** While the node had been heard within 2 s it passed for running, and so did a peer that had died with it.

**Fix.** A peer counts as alive only if it has been heard 2 s after the node's last heartbeat or, if the node runs on, 2 s after the request got its ticket. ([A probe](retirement-trusts-the-last-heartbeat.md) has since replaced those times.) A retirement also carries the number of streams that the operator has agreed to.
The command line first sends 0, prints the count that comes back, asks on a terminal whether to go on, and then sends that number. If the count has grown meanwhile, nothing changes. The model does not cover the operator's commands.

**Tests.** In `RetirementTest`, `forceWaitsForAPeerThatHasJustDiedTogetherWithTheNode` and the two after it; `OperatorTest`; `CommandLineTest`.

**Cost.** Forcing out a node that runs takes 2 to 4 s, and fails if it keeps taking new streams at factor 1; stop it first. The request has one more field, and there is one more reply.
A member's directory now has format 3, since an older log would replay to other results; an older directory gets a clear error and is not changed.
