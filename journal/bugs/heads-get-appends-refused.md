# A burst of heads got appends refused

**Found by** an outside test of the clients and connectors, at 70ac8b2b.

**How it showed.** Beside 600 calls for 1,000 heads each, 239 of a client's 290 appends were refused as overload.

**Cause.** A head is a request about retention that only asks. The client and the node told reads by their class, so heads shared the queue, the window and the shedding of appends.

**Fix.** Calls and requests now say whether they are reads. Heads and a backup's surveys are, in the client's queues, in the node's admission and in its queue of elections.

**Tests.** `OverloadTest.aBurstOfHeadsDoesNotHoldUpAppendsEither`. The node's part has no test of its own.

**Cost.** Heads share the reads' eighth of a client's window.
