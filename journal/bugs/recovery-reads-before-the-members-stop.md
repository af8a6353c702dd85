# A recovery read the copies while the members were still acknowledging events

**Found by.** A tester who attacked the fixes of retirement and recovery.

**How it showed.** A leader died with an event that nobody had acknowledged, and was retired by force while the other two members were out of touch with the registry. `stream recover` read the copies and chose the dead leader's.
The registry held the request back until the members had heard of the loss. Meanwhile they acknowledged another event at that position, and the retried request then replaced it with the dead leader's.

**Cause.** The [first fix](retirement-trusts-the-last-heartbeat.md) made sure that the members had stopped before the recovery took effect, but not before its plan was made.

**Fix.** A node says with each part of its copy which view it had when it looked, and the status says which view first showed each retirement. The command reads no copy until every member that is not retired has that view.
It waits ten seconds for this, and otherwise leaves the stream lost and names the member (`RecoverCommand`).

**Test.** `SalvageTest.theCopyOfAMemberIsNotReadUntilThatHasHeardOfTheLoss`, among the system tests.

**Cost.** One more request for each member of each stream, and one more field in two messages. A member that has been cut off from the registry since before the loss must be reconnected or retired first.
