# A node that paused again and again passed for a far one

**Found by** an outside test of the clients. 70ac8b2b does not have the bug.

**How it showed.** One node of three was stopped for 4 s and ran for 30 ms, over and over. Of 898 HTTP appends through another node, 128 to 172 failed.

**Cause.** [The fix for far clients](far-client-never-reads.md) took three late pongs in a row for a long way, and then let calls wait on that node for up to 5 s.

**Fix.** After one long round trip, the next ping is repeated every 300 ms until it is answered, and the quickest answer counts. A paused node answers the last repeat at once, while a far one is late with each. No append fails now.

[Counting the greeting](late-first-pong-delays-a-failover.md) did not help. Sending every call that has another member elsewhere after 700 ms was rejected, since a client that is far from all nodes would again never read.

**Found in the fix.** At first only the last repeat was timed. With pauses of 9 s, that one always came just too late for the node's spell of running, so two are.

**Test.** `SuspectLinkTest.aNodeThatPausesAgainAndAgainIsNotTakenForAFarOne`.

**Cost.** About three more pings a second on a link whose round trip is half a second or more.
