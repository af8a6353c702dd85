# A held-up event expired late if its sender was never heard again

**Found by.** A reading of [the rule for held-up events](../held-up-events.md), which listed it as left over.

**How it showed.** A leader's frames to one follower were held for 3 s, and the leader stopped meanwhile. Once that follower led, it showed the events for 3 s beyond their age. The same happened if the follower crashed before a later frame came, or had never heard the sender before.

**Cause.** A replica measures a holdup by the sender's timer, in a frame before it and one after it.

**Fix.** The design had rejected ages in votes, because they do nothing if every follower was held up. But that case is the one that the sender's timer covers, so the two rules complete each other. An event that was acknowledged in time reached a majority in time, and every election hears one of that majority. So a voter of a stream with an age limit now sends its marks as ages, just before its vote, and the candidate takes those that are at least 0.3 s older (`VoterAges`). Each replica's ages are lower bounds, so the greater of two is one too. The last mark of an earlier boot can be aged as well, which covers the crash. It needs cluster version 5.

**Cost.** Each vote in such a stream brings a second message of about 40 bytes, and at most 16 marks.

**What stays.** A voter says nothing of the marks that it wrote before its own last restart. And if every voter got the event late and the sender is gone, nobody has measured the holdup, and the append was acknowledged that late too.

**Test.** `HeldUpEventsTest.byALeaderThatIsNeverHeardAgain`, with and without a crash of the replica.
