# A large append of the Java client never crossed a narrow link

**Found by** an outside test of the clients. A test of restores met it too.

**How it showed.** Over an uplink of 1 Mbit/s, no append of 1 MB was ever answered, though curl made one in 9 s.

**Cause.** The kernel took the whole append at once, and the next ping queued behind it. After 700 ms of silence the node was suspect. A new connection then answered first, and the upload began again on that.

**Fix.** While more of one frame keeps arriving, the node sends a Clock every 100 ms. That ends the silence for any client, and 70ac8b2b's now gets its appends through too.
The present client also keeps its patience for what the node has yet to read. It does not take a ping behind such a frame for a round trip, since three of those would send it to a relay.

An empty frame would have been a plainer sign, but the released protocol says that a node's frame holds a message. A smaller buffer in the client's socket would slow long fast links, and not reach a proxy's.

**Tests.** `TransportTest.aClientHearsFromTheNodeWhileItsFrameArrivesSlowly` and `SlowLinkTest.longAppendsCrossANarrowLinkOnceEachAndOnOneConnection`. Each append of the outside test now takes 8.4 s.

**Cost.** Up to ten small frames a second during such an upload. With TLS the node sees only whole records of 16 KiB, so a link below about 200 kbit/s still looks silent.
