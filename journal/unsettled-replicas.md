# How a replica converges when nobody asks for it

**Problem.** A follower that missed entries must catch up with no new append, even if the leader has restarted or evicted the
stream since. But an idle stream may have no timer or heap object, and a dead peer may be owed 270,000 streams.

**Options** (reasoned, not measured).

1. Keep such streams in memory until the peer returns. Unbounded.
2. Compare all shared streams whenever a peer comes back. It reads 800,000 states for each flap of a link, and a stream that the
   peer has never heard of does not show in the peer's list.
3. Have each sealed state say whether it is *unsettled* (a leader not sure of every member, a move, a doubt, an epoch with no
   ballot yet), keep an index of those in storage, and sweep it.

**Chosen:** 3. It costs nothing while all is well, since the index is written only when the flag changes. One mechanism then
covers lost handovers, lost notices, half-done moves and lagging followers. The price is delay: a replica is listed only once it is
sealed, up to 10 s after its last change. Streams with traffic do not wait for that.

Copies that a move left behind are the exception. A node that was down for the whole move has nothing unsettled, so the
registry lists those for it until it says that it has dropped them.
