# A recovered stream stayed held for as long as its leader was cut off from the registry

**Found by.** A tester who attacked the listing of held streams.

**How it showed.** In the four minutes for which a recovered stream [takes no appends](retry-of-a-hidden-event.md), its leader was cut off from the registry alone. It refused appends until the cut was mended, and was not listed as waiting after the four minutes.

**Cause.** Only the registry's clock could end the hold, and only the registry's answers carry that.

**Fix.** Without the registry the hold now ends once the node's own timer has run for four minutes since it heard of the loss, and the recorded time of day has come, and a peer confirms that time. No single machine can shorten it.

**A bug that the fix caused,** which another tester found. The node's time of day is carried by its timer, so when the timers of two machines jumped together, the hold ended and a retry was stored again.
The system's clock must now have reached that time too (`butTwoTimersThatJumpTogetherDoNotEndIt`). Two machines whose timers and clocks all jump together can still end it, as the registry's and the leader's could before.
And a leader whose clock is slow now holds the stream until the registry is back. `ClockIssues` has both.

**Test.** `HeldStreamTest.theHoldEndsThoughItsLeaderIsCutOffFromTheRegistry`.

**Cost.** The registry's clock stands still while it is down, so after an outage it can count such a stream as waiting for a while after it serves. The list asks the leader.

**Later.** The hold is gone, and [the recovery waits instead](../recovering-streams.md#waiting-instead-of-holding) (`RecoveryWaitTest`).
