# A token that may only read ran a registry member out of memory

**Found by** an outside test of rights and limits, at 70ac8b2b.

**How it showed.** With 1,000 long defaults set, a read token asked each of three nodes for their list 800 times at once. The member died on a heap of 512 MiB.

**Cause.** The member ran every open call at once, and encoded each answer before a byte left. A node charged a request by its own size, and charged HTTP requests nothing.

**Fix.** A member runs a connection's listings of a table one of each kind at a time, and only while the connection is writable (`TableListings`). It encodes nothing for an evicted connection. A node charges such a request 16 places, and HTTP listings take the same room as native ones (`ListingTurn`).

At first each call had a run of its own. An outside test of that fix showed that a status, which waits for every member's flush, then jammed: with one follower's flushes at 300 ms, 146 of 150 calls failed. Equal calls that wait now share the next run.

Two other designs were thought through and dropped. Keeping unsent answers as objects bounds nothing, since a list of waves is built anew for each call. Letting equal questions share one answer at the node would have handed hundreds of large answers to its own client in one instant.

**Tests.** `TableListingsTest`, and `AdminProxyTest.aListingOfATableIsChargedForItsAnswer`.

**Cost.** One token has about 50 such requests open on a node. Over HTTP a further one waits for up to 3 s, and is then answered 503.
