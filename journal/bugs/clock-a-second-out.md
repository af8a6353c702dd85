# A clock that was a second fast hid a young event

**How it showed.** A tester who checked the promises under faults stepped one leader's clock forward by a second. Under a limit of 3 s an event vanished at the age of 2.2 s, and showed again after a failover. If the limit was lifted just then, it was gone for good.

**Cause.** A node took its own clock in place of the agreed time while the two were within a second, since it is finer. A clock that was slow by as much stamped events early, with the same result.

**Fix.** A node judges ages by the agreed time alone, carried forward on its monotonic clock. Its own clock only chooses a moment within the round trip of the registry's answer, and the earliest of all answers counts. No stamp is earlier than the late end.
A node now measures its vote against the tightest bounds that the registry's answers have given, and not against the middle of the last round trip, so a slow answer does not blur the agreed time.

**Tests.** `AgreedTimeTest.aClockThatIsLessThanASecondOutDeletesNoYoungEvent` and `norDoesItShowAgainWhatTheLastLeaderHid`.

**Cost.** An event's time may be up to a second later than its leader's clock. What remains is the doubt of any time that is learnt over a network: two nodes can differ by a round trip to the registry.
An event can show again only if a failover is quicker than that difference. To rule that out, every expiry would have to be replicated before a read could be answered.
