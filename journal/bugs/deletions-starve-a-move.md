# A stream that was truncated often never finished a move

**How it showed.** An independent checker of the promises found it: in a run with faults, a wave did not end in 90 s. One stream, which was truncated or deleted about twice a second, went through 190 epochs and stayed at factor 2.

**Cause.** A change of retention takes a new epoch, which ends the move as an abort does, and no copy is kept from one plan to the next. So a stream moved only if its whole copy fitted between two changes.
Repairs are moves too. A plan also named the epoch at which the registry had handed the stream out, so it was refused if the stream had been truncated while it waited its turn.

**Fix.** The first change still ends the move. The leader then shelters the next attempt for twice as long as the last one ran, and refuses changes meanwhile (`Move.giveWayToRetention`). The shelter at least doubles
with each attempt, so some attempt outlasts the copy, and it always runs out, so a move that is stuck holds no change for ever. A deletion for good is never refused. Nor is the lifting of a limit, which a tester of this fix pointed out: the old limit would go on deleting meanwhile.
At first every raising of a limit was let through too, and the next tester starved a move by raising one every 3 s.
A plan that is refused only because the retention has changed is made again at once, for the new epoch (`MoveScheduler.plan`). No rule of replication has changed.

**Test.** `TruncatedWhileMovingTest`.

**Cost.** A second change of retention during one long copy is refused until the copy is done, or has run twice as long as the attempt before. That can be hours. Appends and reads are not affected.
The shelter is kept in the leader's memory for a minute, so after a failover it has to grow again.

**Found later.** A copy of 4 s took 25 s on a loaded cluster. Each attempt that a change ended also counted as a setback, and the stream rested for up to 8 s before the next. It no longer rests for that reason.
In the simulator, with a registry that is 0, 30 and 100 ms slow, the wave had taken 10.5, 17 and 29 s. It now takes 14, 14 and 16. The first is worse because an attempt that had just fitted its shelter now just misses it.

**What was considered.** A change could keep the plan. But a sync node relies on every plan following an epoch that left it out, a lone owner relies on that to distrust a plan from before a crash, and staged history dies with its ballot.
Changes that have a condition, which include every deletion over gRPC, would still end the move, since they need the joint ballot for themselves.
