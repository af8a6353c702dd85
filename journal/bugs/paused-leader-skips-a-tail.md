# A paused leader made a tail skip events that were kept

**Found by.** The outside review of `90fe847`.

**What.** A leader was paused and cut off, and its stream's age limit was lifted meanwhile. When it resumed, it told a tail that was behind to skip events that every read still showed.

**Cause.** A read whose round had been confirmed started a search for expired events. The search read the clock when it ran, after the pause, when the leader's record no longer held. Tails skip to its result with no round of their own.

**Fix.** A search goes by the time at which the latest confirmed call arrived. The round shows that the record still held then.

**Test.** `PausedLeaderTailTest`.

**Cost.** While events keep expiring, a read that arrives during another's round needs a search of its own.
