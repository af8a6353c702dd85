# One machine with any clock

[Ages without a time of day](ages.md) has replaced this design.

**Problem.** Several fixes to the agreed time each caused a new bug, since none said what it had to survive. This entry does.

## The fault model

One machine has any time of day, which may step or drift, and a monotonic clock, or *timer*, that runs at any rate. It may hold a node and a registry member, so two votes can be wrong.
Every other clock and timer is right. Any process may crash, restart or be cut off.

## The invariant

Each node holds an interval that contains the true time. It is out by no more than a round trip, and by what a wrong timer drifts in the few seconds between two checks.

1. **An event is stamped by the late end, and hidden by the early end.** So it is never hidden young.
2. **An event is shown only if nobody can have hidden it.** Nobody goes by a time that has not come, so earlier leaders went by at most this leader's late end when it took over. It also remembers the time that it went by itself before a setback.
   If the first event has expired by one of these and not by the early end, the read is refused. Both times stand still, so the early end passes them and the refusals stop.
3. **Nothing is deleted by one machine's time.** Freeing by age, and a change of retention, need another machine to have confirmed the early end within 5 s.
4. **Whether an event has expired never changes from yes to no as time passes.** A stamp that may be far ahead says so in a flag, and expires with the next event whether or not its own time has come.
   The search for expired events [reads every run of such stamps](bugs/search-leaps-over-expired-events.md).

The interval stays true for these reasons.

- In an agreement at least three clocks stand behind each end, and at most two are wrong. In a cluster of one node both clocks do.
- Votes are measured against the timer of the registry's leader, and name that leader. No step of its time of day moves them, and no failover.
- Without an agreement a node carries the interval by its timer, and other nodes tell it theirs. If its own timer is the wrong one, theirs are right, so the wider interval holds the truth either way.
- A machine that has stood still with both its clocks holds an interval that is too early, and cannot know it. So [a peer checks the time](bugs/woken-machine-stamps-early.md) before it stamps, and after it takes a stream over.
  If that machine is the registry's, [its old votes are doubted](bugs/paused-registry-takes-the-time-back.md) until they have lapsed.
- A node that boots without an agreement judges by the slowest clock, or by the last time that two machines had reached. The time that the registry has carried rests on one timer, so it is used only to stamp and to refuse.

The hold on retries after a recovery [does not rest on the registry's timer alone](bugs/fast-registry-shortens-the-hold.md) either.

## Not chosen

**The median of three clocks.** Two of the three may be one machine's, and then the median is the wrong clock. **Keeping a time against a new agreement** was [tried](bugs/slow-clock-takes-the-time-back.md), and let a fast timer delete young events.
Rule 2 keeps the same time, but only refuses by it.

## What cannot be done

**A timer with nothing to check it against.** Take two nodes, of which one is down, and a registry that may share the other's machine. All that the node sees is the same whether its timer is right or not.
It could refuse every stream for as long as that lasts, since any append may come under a limit later. That would stop a cluster with right clocks in a fault that it must survive, so the node serves, and only deletes nothing.
It is the same if the other node has booted with no agreement: its clock may be the wrong one, and widening to it would let one clock that is a year out stop expiry everywhere. `ClockIssues` has both directions.

**Freeing on time beside a slow clock, with no lasting agreement.** Three clocks agree briefly, and then one steps back. Either that clock has gone wrong, or all three were wrong and it is the first to be set right.
The nodes see the same in both cases. Freeing by the earlier agreement passes `RetentionIssues` in the first, and deletes young events in the second, which `AgreedTimeTest.nothingIsFreedByClocksThatOneOfThreeContradicts` forbids. Space that comes back late is the lesser harm.

**Expiring on time just after most clocks were wrong.** When most clocks step back, that is either a fault or the end of one. A node keeps both times in its interval for 240 s, since following a fault would stamp events early and delete them young.
The simulator therefore excuses late expiry for that long, by the error that was agreed on, and only on the nodes that were told of it.

## Tests

`OneWrongMachineTest` draws clusters of one to four nodes, a wrong machine, steps, drifts, suspensions, crashes and failovers, and holds every read against rules 1 and 2. Before these rules, most of its seeds failed. `OneWrongClockTest` has the single cases.
The models in `testing/spec/` have no time of day.
