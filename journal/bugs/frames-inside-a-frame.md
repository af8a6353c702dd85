# The gRPC server wrote frames inside a frame

**What.** Under a backlog, an HTTP/2 frame's header was followed by other calls' trailers in place of its payload. The client's decoder failed, and took every call
on the connection with it. The misplaced bytes could as well have been read as an event's data, though no run showed that.

Netty writes a frame's header and its payload separately. When the header's write crossed the connection's high-water mark, Netty's `FlushConsolidationHandler`
flushed there and then. The flush completed earlier writes, their listeners ran `Call.send`'s `sent`, and a read whose last page had gone wrote its trailers.

**How found.** By the fault run's check from outside, one to five times a run, on a saturated machine. A packet capture put the fault on the server.
The first guess, that a handler of ours wrote from `channelWritabilityChanged`, was near but wrong: we have none there. `BacklogTest` answers 4,000 calls of one
connection in one turn, and failed on the old code with "Frame length: 65797 exceeds maximum". Calls that wrote their trailers at once, not from `sent`, came through whole.

**Fix.** `LateFlush` replaces Netty's handler, and flushes only from a task of its own. That alone passes the test. `sent` now runs as a task too, so that a
method's code never runs inside a flush. The native protocol, the HTTP API and the registry were read for the same pattern: nothing in them flushes from inside a write.

**What it taught.** A write can call back before it returns, so a message made of two writes is not atomic even on one thread. Tests that keep up with the server never
reach the high-water mark; that takes a test which builds a backlog on purpose.
