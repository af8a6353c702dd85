# Before `cluster finalize`, a restarted node was never ready beside a dead leader

**Found by** a review of [the fix for finalized clusters](caught-up-node-is-never-ready.md).

**How it showed.** A node missed events, their leader died, and the node restarted. Its `/readyz` answered 503 until that leader was back.

**Cause.** That fix ends with a new command in the registry's log, which members of 70ac8b2b cannot apply. So all of it waited for the third cluster version.

**Fix.** Only the command has to wait. The registry knows each node's build, so it gives the new answer to any node that can read it. That answer now stays the same until one of the dead leaders is heard again. A node that has caught up, and is given the same answer once more, is ready.

**What remains.** Until the cluster is finalized, `node list` shows the node as catching up for as long as the leader is down.

**Test.** `StatusTest.aNodeBecomesReadyWithoutThatLeaderBeforeTheClusterIsFinalized`.

**Cost.** None.
