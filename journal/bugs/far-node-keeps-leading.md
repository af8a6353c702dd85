# A node whose links had all become long kept its streams

**Found by** an outside test of clients.

**How it showed.** Every link of one of three nodes took 500 ms each way, with no loss. It went on leading its streams at factor 3, and all 319 HTTP appends to them through a sound node ended with 504. 70ac8b2b does the same.

**Cause.** A node gave its streams away when its loops or its disk were late, or when its pongs had gaps. A steady delay is none of those.

**Fix.** A link is far once all its pongs have taken 400 ms or more for two seconds, and such a link is not clean. A node counts as lossy if it has no clean link and is far from two peers that have one. So one long link deposes nobody, and nor does a network that is long for all. Only the choice of the leader changes, and no rule of elections. None of the 319 appends fails now, and the first to each stream takes 1.0 s.

**Wrong guess.** The first draft counted twelve late pongs in a row. A pause of a peer delivers that many in one burst, so the rule counts time.

**Test.** `LossyNodeTest.aNodeWhoseLinksAreAllLongLeadsNothingUntilTheyAreMended`, and the case after it.

**Cost.** Where every round trip of a cluster takes 400 ms, no node has a clean link, so none is found to lose packets.
