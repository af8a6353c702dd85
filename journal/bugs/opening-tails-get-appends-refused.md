# Opening tails got appends refused

**Found by** a test on one starved node, which we wrote to explain refusals at the start of a run at full size.

**How it showed.** While 40,000 tails opened, the window of requests fell to 18, and 96,777 appends were refused.

**Cause.** Subscriptions that were opening counted as the crowd for which that window is cut. Their own window has a floor for each connection, so many connections went on opening them at full speed.

**Fix.** They no longer count, and new ones yield while appends pile up. See [the figures and the cost](../reopening-tails.md#new-tails-and-appends).

**Test.** `OpeningPaceTest` holds the rule. The simulator has no model of processor time, so only the run on real processes shows the refusals.
