# Setting the same limits looped at a released leader

**Found by** an outside test of a cluster of two releases. No release had the bug.

**How it showed.** `stream keep` with the limits that a stream already had did not succeed while the stream's leader still ran 70ac8b2b. Each attempt made a new epoch.

**Cause.** So that a rollout cannot undo such a change, the client waits for the leader to say that it made it. A leader of 70ac8b2b never says that.

**Fix.** The client asks for that word only from a node that knows the third cluster version. There are no rollouts before it.

**Test.** `RetainTest.limitsThatAreSetAgainAtALeaderOfTheSecondReleaseTakeOneEpoch`.

**Cost.** None.
