# A silent member lifted a wave's cap

**How it showed.** A member of a moving stream crashed, and the leader copied all 4 MiB of it within seconds, under a cap of 1 kB/s. So a rolling restart would have uncapped every move under way.

**Cause.** [An earlier fix](one-cap-holds-every-move.md) made a move a repair whenever its leader did not hear from a member, and repairs have no cap. But the registry begins no repair until the grace period has ended.

**Fix.** A leader's own view makes a copy urgent only if its job is known to have no cap. A capped copy asks the registry every second whose it is, and so becomes a repair once the member is overdue or retired.

**Test.** `CapsTest.aCapHoldsWhileAMemberIsSilentUntilItsGracePeriodEnds`.

**What is still unpaced.** The backlog of a voting member without which no append can commit. Pacing it would only make the clients wait longer.
