# A paused node ran old requests when it woke

**Found by.** The outside review of `90fe847`.

**What.** A caller gave up on a paused node and repeated its change at another. The first node woke, read the old request from its socket, and ran it.
A `DELETE` took events that had been confirmed since. After a pause of over 150 s, an append was stored a second time.

**Cause.** Every deadline began when a request was read, and again at each hand-over to another thread. A node's own client went on for a caller that had hung up.
A leader that woke also wrote its waiting appends before the timer that would have ended them.

**Fix.** `Arrivals` bounds how long input has lain in a socket or the accept backlog, and that time travels with the request. The core refuses a change that has waited
for 2 s (`ClientSession`), and checks the deadline again just before it writes or proposes. The HTTP and gRPC APIs give their client a `Consent`, which is asked before every attempt:
the deadline has not passed, the caller is still connected, and the thread that would have seen it leave has run lately. A connection whose input is over 20 s old is closed unread.
A node can also be frozen between its last look at the clock and the write that passes a change on. So native clients send an empty frame every 5 s, and a connection that speaks after 25 s of silence is closed unread too.
A gRPC call is now held back by its window alone, because frames in Netty's queue had no age.

The first version missed an HTTP caller's hang-up if it had pipelined another request, since the connection was then not read. After a pause of under 2 s its `DELETE` still took later events.
An HTTP connection is now always read, and what follows its last request is dropped (`HttpApiTest`). Pipelined requests are therefore charged to HTTP's memory while they wait. Uncharged, their headers alone exhausted a small heap (`SmallHeapTest`).

**Tests.** `StaleRequestsTest`, `ArrivalsTest`, `PausedNodeTest`, and the planted bug `stale-request-served`. The simulator has long pauses (`LongPause`), and no longer excuses a second copy
whose attempt reached a node in time. Both cut the sleeper off from its peers: their old frames make it remember ids for longer, which hid the planted bug.

**Cost.** A node that is more than 2 s behind refuses changes that it used to make late. For 0.2 s after a pause it may take new input for old. A change over HTTP or gRPC whose caller
hangs up without waiting may not be made. The native protocol gains the empty frame, and a client that was frozen for 25 s must connect again.

**What is left.** A request that the network or a proxy holds up is [another bug](held-up-request-looks-new.md).
