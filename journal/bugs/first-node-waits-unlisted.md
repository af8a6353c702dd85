# The first node after a cold start refused appends, and the status did not say so

The status is fixed. The wait itself is still a known issue.

**Found by.** The simulator, with seed 9510237.

**How it showed.** The registry and every node had been down. The first node to start refused every append, but `stream list --waiting` left its streams out.

**Cause.** Such a node [has heard only one machine's clock](lone-node-trusts-one-clock.md), and stamps nothing by it. Its heartbeats did not report that.

**Fix.** They do now. The registry counts and lists the node's streams as waiting, and `stream list --waiting` says that a second node must start.

A tester of the operator's tools found that the list still left them out: the command asks each replica, and dropped a stream whose replicas answer. A node's status now says whether it takes appends, and the command goes by that.
That also lists the streams of a full node that is unproven, whose one readiness hid that it was full, and keeps a recovery from choosing such a node.

**Test.** `AgreedTimeTest.theStreamsOfANodeThatLacksTheTimeAreShownAsWaiting`, and the seed.

**Cost.** One more bit in a byte of the heartbeat. Old logs and states are read as before. If the registry has carried the time without a gap, the node refuses only streams with an age limit.
The registry does not count those apart, so all of the node's streams are then listed. The count was always an upper bound.

**Why the node still waits.** An event is safe from a later age limit only if its stamp is no earlier than the true time. A machine that was off for a minute and one that was off for a year, and whose clock stood still for all but a minute of it,
look the same from inside. So no stamp is safe in both, short of one that never expires. `FrozenStreamIssues` is the first case and `AgreedTimeTest.norAfterAnOutageOfTheRegistry` the second.

**Left to try.** The registry could store each period in which a node stamped alone, from the carried time to the next agreement, and every node could treat a stamp within such a period as if it were at its end.
That needs a lease on such stamping, and a list that is kept for ever and known to every leader before it judges an age. A mistake in it would delete young events, while the wait loses nothing, so it was not built.

**Later.** [Ages without a time of day](../ages.md) removed the cause, and what was still open here. `ManyWrongClocksTest` and `AgreedTimeTest` have the cases.
