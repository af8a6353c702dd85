# A far client could append and never read

**Found by** an outside test of slow links.

**How it showed.** With a round trip of 1.1 s, no read, tail or admin call succeeded in 40 s.

**Cause.** A node was suspect 700 ms after a ping, and its calls were withdrawn. Only appends took late answers.

**Fix.** The limit is one and a half times the shortest of the connection's last three round trips, if that is more, up to 5 s. Taking late answers to reads was not built, since tails and tickets would each have needed their own form of it.

**Test.** `SlowLinkTest.aFarClientIsAnswered`.

**Cost.** A node whose last three pongs each took over half a second is given up later. The first call on a far connection is still sent twice.
