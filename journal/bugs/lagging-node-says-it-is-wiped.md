# A node that had missed an erasure said that it was wiped

**Found by.** An outside test of erasing on real processes, by a model.

**How it shows.** A follower was out of reach for three seconds and missed an erasure, and then the stream's leader crashed. `cluster wiped --now` exited with 0 while the follower's files held the event.

**Cause.** The node took the registry's "ready" as proof that it had caught up. Only a stream's last leader knows who lags.

**Fix.** The node compares its replicas with its peers, and catches up, until those that it has not heard are no majority of any of its quorums. See [the evidence for a wipe](../wipe-evidence.md).

**Test.** `WipedTimeTest.aFollowerThatMissedAnErasureWipesItWithoutItsLeader`, for a leader that crashes, is paused, is cut off or is retired, and `orATruncation`.
