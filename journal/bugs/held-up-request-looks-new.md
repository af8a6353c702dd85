# A request that was held up on its way looked new

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**What.** An append lay in the network for five minutes while its retry was stored, and was then stored too. Over HTTP and gRPC, a `DELETE` or an append whose bytes trickled in was served as if it had just been sent.

**Cause.** A node timed a request from when its last byte reached the machine.

**Fix.** A native append or change of retention now carries its call's deadline, in the node's own clock (`Request.Deadline`, `NodeClock`). The node tells the client that clock, and the client adds what its own has counted since, less a thousandth for drift.
The result errs early, so the node begins nothing after the call has ended, and no two clocks need agree. This covers the Java client, the command line, and the hop from an HTTP or gRPC port to the stream's leader. Admin changes already had [tickets](stale-admin-request.md).
An HTTP change is refused if its first byte is 2 s older than its last, or 60 s for an append. A gRPC change's deadline runs from its headers, or in a batch from its first part.

The first fix missed the start of a pipelined HTTP request that came in one read with the end of the request before it, so such a `DELETE` was still served 4 s late. That start now counts too.

**Tests.** `StaleRequestsTest.anAppendThatTheNetworkHeldUpIsNotStoredBesideItsRetry`, `NodeClockTest`, `HttpApiTest.aDeletionThatTricklesInIsTimedFromItsFirstByte` and the case after it, `RequesterTest` and `SlowArrivalTest`. The simulator no longer excuses a second copy that the network held up.

**Cost.** The native protocol has a new request and a new response, and a change takes up to about 7 more bytes. A change that used to be made late is refused. The largest HTTP append needs a link of about 1 Mbit/s.

**What was left, and why.** An HTTP or gRPC request that is held up *whole* still looks new. Compare two runs. In one, a proxy holds a `DELETE` for 20 s, while its caller gives up, deletes directly and appends.
In the other, the caller deletes directly, appends, and then sends a second `DELETE` through the proxy, on purpose. The nodes get the same bytes at the same times. The second run must delete the new event, so the first does too.
Only the caller can add what tells them apart, and each way to make it do so was rejected:

| | |
|---|---|
| Demand an expected position, or a time | It removes the plain `DELETE`. Stock KurrentDB clients send only a relative timeout with theirs, and nothing in it shows that a proxy has stalled. |
| Answer with a redirect to a deletion at a fixed position | It is sound, but gRPC has no such thing, and for a caller that follows no redirects, such as plain curl, a deletion would silently stop deleting. |
| Check that the caller is still there | This is done, but the one that is there is the proxy. |

An append does differ from a new one, by its ids. But a delay has no bound, so the ids of all events would have to be kept and searched for ever, those of deleted events too. With an expected position, both requests are safe at any age.

**The first rejection was later reversed.** HTTP deletions and changes of limits [must name a condition](../conditions-over-http.md), and a gRPC Delete waits for its caller's pings (`HttpTest`, `DeleteCallTest`).
What remains is an append with no expected position that is held for over four minutes, and a gRPC Delete with no revision that an HTTP/2 proxy holds.
