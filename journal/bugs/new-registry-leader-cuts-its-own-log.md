# A new registry leader overwrote its own committed entries

**Found by** an outside review of what the project assumes of its libraries, by a model, with three real members behind relays.

**What.** One member was cut off for a second, and the leader's last batch reached the other follower late. That follower was elected, and then wrote the old batch over its own first entries. The registry then had no working leader, or its members held different commands under one term and index. It took one to five rounds.

**Cause.** Ratis checks a batch's term under the server's lock, and appends the batch after it has released that lock. In between, a member that was a candidate waits for its election thread, for up to a second. Ratis's own timer does not stand while an append is open. Our `ElectionTimer` called an election through the hand-over request, which has no such check.

**Fix.** `ElectionTimer` is deleted, so only Ratis's timer calls elections. Moving it to the thread that takes batches also passed, but would have kept a second way into an election, which every new version of Ratis could break again.

**Cost.** The followers notice a dead leader later. [The audit](../ratis-audit.md) has the numbers.

**Test.** `ReplicatedRegistryTest.aFollowerCallsNoElectionWhileItHasAnAppendOpen`. `RegistryFaultsTest` delivers such a batch to real members.
