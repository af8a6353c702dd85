# In a large outage, one dead stream ended all of a gRPC client's subscriptions

**Found by** an outside test of the clients. 70ac8b2b does not have it.

**How it showed.** With the registry and two of four nodes dead, a client that appended to a dead stream lost its connection every 4 s, and with it its subscriptions to sound streams.

**Cause.** [A node that seems cut off](callers-stay-on-a-cut-off-node.md) closes each connection on which a call goes unserved. It cannot tell a partition from such an outage.

**Fix.** A connection that was opened during the cut, and has stored an append or opened a subscription, is left alone for five minutes. Never closing it would keep a client for good on the small side of a partition, once it had come in by chance.

The first form spared it also while the registry said that the other nodes were up. A test of the fix found 3 of 40 clients stuck there, so it now applies only when the registry is out of reach.

**What remains.** Such a client still has to subscribe again every five minutes. No rule can suit both cases, since they look the same to the node.

**Test.** `CutOffTest`.

**Cost.** A client that settles on the small side of a partition, and is served there in part, looks for another node after five minutes instead of four seconds.

**Later.** The node no longer closes such a connection. It ends only the unserved calls, with UNAVAILABLE, on which a stock client chooses a node again and lets its other calls run on. A GOAWAY keeps new calls off the connection. Promise 57 still counts a call that ends so as broken off. It was tested with raw frames, and not with a stock client.
