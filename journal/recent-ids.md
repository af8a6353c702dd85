# Remembering event ids

**Problem.** A retry within two minutes must be stored once, on whichever node leads by then. A stream at 4,000 appends a second has 600,000 recent ids.

**Options** (reasoned, not measured).

1. Check only appends that the client marks as retries. Wrong: the first attempt can arrive after the retry, say from a paused leader's socket.
2. One Bloom filter for each loop, on followers too. Small, but a hit means reading history, and every follower pays for a failover that is rare.
3. An exact table on the leader only, rebuilt at takeover from the log in memory and from ids that storage keeps apart from payloads.

**Chosen:** 3, at about 24 bytes an id. It is kept in generations, so that forgetting is dropping a reference and no table is ever large enough for
its growth to stall the loop. A stream whose last event is older than the window loads nothing.

**The price.** Taking over a hot stream reads about 10 MB of ids and builds the table on the loop; that has not been timed on its own. And forgetting
goes by the clock, which the simulator punished twice: see [first-simulator-runs](bugs/first-simulator-runs.md) and [restamped-in-place](bugs/restamped-in-place.md).
