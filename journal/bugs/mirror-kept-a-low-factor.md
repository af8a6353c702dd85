# A standby's new streams kept a low factor after it had grown

**Found by** an outside test of the mirror, by a model.

**How it showed.** The mirror started when one of three nodes had joined. Streams that it created long afterwards got factor 1.

**Cause.** It counted the standby's nodes once.

**Fix.** From cluster version 5 on it asks for the source's factor, and the registry owes what it cannot give yet. Below that it counts the nodes each second.

**Test.** `MirrorTest.aStandbyThatGrowsGivesNewStreamsTheFactorOfTheirSource`.
