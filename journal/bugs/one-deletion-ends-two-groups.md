# One deletion ended two groups of the feed

**Found by** seed 3300310 of the simulator.

**How it showed.** A group was deleted once, during an outage. A worker made the next group of that name, and that was deleted too.

**Cause.** The append that ended the first group was stored, but its outcome was unknown. The worker finished that deletion before it made its own group. The deletion's next attempt found a live group, and could not tell that it was another.

**Fix.** A deletion remembers which incarnation it has tried to end. After an unknown outcome, a record of another incarnation shows that its work is done.

**Test.** `FeedGroupLifeTest.aDeletionWhoseAnswerWasLostSparesTheNextGroup`.
