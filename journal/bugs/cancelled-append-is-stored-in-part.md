# A gRPC append that its client cancelled was stored in part

**Found by.** A tester who attacked the clients and connectors.

**How it showed.** With no fault, in about one of a hundred tries. The stock Node.js client, over TLS, reached its deadline while it was still sending an `Append`. The node stored the first 7 of its 40 events as a whole append,
and turned the retry down as invalid, since some of its ids had been used.

**Cause.** Only the end of the caller's side says that an `Append` has no more events. When that client cancels, it first ends its side as usual, and resets the call a moment later. The node began the append at once.

**Fix.** The node now waits for all that the caller had queued, and stores the append only if no reset has come (`RoundTrips`). It sends a ping, and another once that is answered, since the answer to the first can overtake a queued reset.
`BatchAppend` marks its last message, and was never affected.

**Test.** `AppendCallTest`.

**Cost.** Two round trips for each `Append`, which calls on one connection share.

**What no node can see.** A proxy that ends HTTP/2 answers the pings itself. If it passes the end on and holds the reset back, the call looks whole.
