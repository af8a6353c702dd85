# A recovery gave up the intact events after a hole

**Found by.** The outside review of `90fe847`.

**How it showed.** One bit flipped in the sixth of 1,000 events, and neither choice of `--on-damage` kept any. The command still said "recovered with 1000 events".
With a second directory whose flaw lay elsewhere, 494 came back.

**Cause.** A copy was read only up to its first hole, and the plan used only one copy.

**Fix.** A copy lists all its readable stretches. `RecoveryPlan` fills a hole from any copy that ends in the same ballot, or has those events as committed. `keep_positions` keeps the run after the last hole.
The command reports the events that are kept, and calls a stream recovered only once it serves up to the planned end.

**Tests.** `RecoveryPlanTest`, and `SalvageTest.aCopyWithAHoleIsRecoveredOnlyInTheWayThatTheOperatorChooses` on real processes.

**Cost.** None. A stream has no gaps, so with a hole that no copy fills, one side of it must still be given up.
