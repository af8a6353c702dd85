# An heir that was passed over refused its own streams for a minute

**Found by** an outside test of [the handover in two steps](../handover-in-two-steps.md), by a model. That change had caused it.

**How it showed.** The leader of a stream with 800,000 recent ids and one append a second was told to stop. A member with 128 MiB of heap gathered the ids, and the other member got the stream. The first then refused every append to a stream of its own for 60 s, for want of room for ids.

**Cause.** A node that stops asks all its members at once. An heir may load beyond what leaves room for other streams, and gave the table up only after 512 more events, or when the stream was idle.

**Fix.** A follower that holds ids looks at the budget four times a second. If over half of it is used, and nobody has asked for half a second, it frees them. That also covers a leader that has stepped down.

**Test.** `HeirsTest.anHeirThatIsPassedOverSoonFreesItsIdsIfMemoryIsShort`.

**What was left.** The tester's script still had 7 appends refused over about 5 s, where it had 2,390 over 60 s. That was [a second bug](heir-takes-the-room-of-its-own-streams.md).
