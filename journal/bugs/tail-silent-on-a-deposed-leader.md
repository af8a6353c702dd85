# A tail was silent on a leader that had been replaced

**Found by.** The outside review of `90fe847`.

**What.** The link between a leader and one follower was broken, and the leader was paused for two seconds. That follower took over. A tail at the old leader got neither the new events nor an error for a minute.

**Cause.** A voter tells the last leader of a new ballot only if it thinks it alive. The leader confirms its ballots often only after it has seen a break with its majority, and a paused node sees none. Nor does one whose disk has stalled.

**Fix.** A node's pings say whether it takes the receiver for down, or did in the last two seconds. The receiver counts that as a break, so its leaders with tails confirm their ballots within 3.5 s.

**Test.** `SilentTailTest`.

**Cost.** One more byte in each ping, and some rounds for streams with tails after a pause.
