# Checking the rules with a model

**Problem.** The starting design came with two Spin models, and a list of what they left out: the bulk comparison, not waiting
for a retired id, an old disk in a move from factor 3, and the plan as an epoch of its own. The core added more: logs with no
index, adoption onto the candidate's own disk, needs, shunning and local reads. None of it had been checked.

**One model or several.** The two starting models kept moves and old disks apart, and their leaders' logs apart from any disk. That
is small, but every fault found here lies where a move meets an old disk. So there is one model, and each run picks the part of
it that it can afford. Spin was kept; no other checker was tried.

## What made it fit

| | |
|---|---|
| No message queues | Kept from the starting models. A ballot holds what it sent, and anyone may act on that later or never. |
| A real backup | The starting model rolled a disk back to any prefix of any log, and ruled out the impossible ones by a formula. With four kinds of witness that formula would have been a second protocol. Now a step copies the disk, and from then until the restore no report of it reaches the registry, since one that did would only retire it. |
| An election that is never held | In every state, ask whether the quorum could next elect a log that lacks something committed. A loss shows one ballot sooner, and a ballot is dear: on three nodes with an old disk, two take 0.2 million states and three take 5.6 million. |
| Starting in mid-story | `START=JOINED` begins with a joint ballot in place. Two of the faults below then show with that one ballot, in under 30,000 states. |

On a busy machine one core checks 150,000 to 300,000 states a second. Compiling the verifier takes about 8 s with optimisation
and 1 to 2 s without, so the quick runs go without. One run with two restarts, slow reports and local reads together outgrew
6 GB at 37 million states, and was split in two.

A whole repair with an old disk (`Q0=A+B+C Q1=A+B+D ROLLBACK=B SHUN=C START=SITTING BALLOTS=3 LEADERS=A`) held, at 27 million
states, while the model still made `next` reach the commit point, as the code does. Without that rule it outgrew 6.6 GB at 30
million with no failure, and a second try with more memory was stopped after nine minutes. It is not among the runs, and should
be finished before the code drops that rule.

## What proved wrong

Each has a weakened rule in `testing/spec/runs` that shows it. The first three were found by reasoning while writing the model, and
then confirmed by it; the others by the search.

- Equal summaries do not prove a replica after a promotion: [a leader that has left](bugs/comparison-misses-departed-leader.md).
- Nor may a shunned member of the new quorum be excused: the same file.
- [A lone owner that forgets what it synced](bugs/lone-owner-forgets-its-sync.md). Two fixes failed before one held.
- [A voter whose log changes while it is copied](bugs/adopting-from-a-changed-log.md).
- [An unproven node promoted to be the whole quorum](bugs/unproven-sole-target.md).

## Rules that turned out not to be needed

Each was written as a weakened rule that ought to fail, and did not. The model now does without the first two, so every run shows
that they are not needed within its bounds. Code that keeps them is stricter than the model, which is safe.

- **The leader's own flush before a commit.** I argued that at factor 5 a leader could commit an entry, crash without it, and then
  vouch for a rolled-back follower. Wrong: that leader is unproven too, and any majority that lacks the entry must include it. What
  is needed is that a leader's summary includes what it has not yet flushed.
- **No plain ballot by an unproven replica in mid-move.** In a larger quorum its needs already stop it. At factor 1 the rule for
  inherited plans does.
- **Every member of `next` at the commit point before a promotion.** I concluded that holding the joint mark is enough. **That was wrong**
  for a member that has restarted: see below. The code never dropped the rule.
- **Sync nodes in the round that proves a replica.** This one is still in the model: the weakened form held in the two runs tried,
  and was dropped.

## The cost that could be removed

A node that crashes need not wait for a peer that was long down, provided that it had compared with that peer, stopped dealing
with it, flushed, and had the registry witness this. Leaving out the comparison, the stop or the witness each loses data in the
model. Not waiting for a *retired* id has no such witness, so it is safe only while the other disks are honest about what they
did with it. That is the limit of one disk at a time, and a run shows it.

## Unopposed ballots, and closing

Three rules came later: a lone owner's joint ballot with no votes, its term 0 of the next epoch, and closing a stream before a conditional deletion.
The search broke none of them. Term 0 is a choice in the model, beside an ordinary election, since the code may do either.

Each condition is needed. Either ballot loses data if one of three takes it. Term 0 does if it is not the lowest, if it is taken two epochs on, or if it is
taken after a restart, on an old disk. With no votes, only the witnessed plan and the abort of an inherited one protect a lone owner's joint ballot from its own
old disk, and both weakenings fail. A deletion needs the closed ballot, its committed mark, and successors that stay closed; at factor 1 it also needs the
registry to witness the proposer's disk and to refuse its past boots.

**One of the new runs failed**: A -> BCD with B old, from an empty start. It failed with the votes put back too, so the new rules were not the cause. B acknowledges x under the joint
ballot and is rolled back. It compares with C and D before they have heard of that ballot, and finds nothing. C gets x, and A commits it on B's old answer. B takes the mark again, A promotes
and leaves, and B and D can elect without x. The code is safe, because of the very rule that is listed above as not needed. The earlier runs that might have shown it either
began from `START=JOINED`, where every node already holds the joint promise and so casts doubt, or spent one of their two ballots on a sitting leader. A start in mid-story had hidden the fault, and a run that holds says nothing beyond its bounds.
The model now has the least form of the rule: only a member that has been rolled back must reach the commit point. A leader cannot tell that from any other restart.
Its weakening for ABC -> BCD held when first tried from a sitting leader, for want of that ballot, and fails from an empty start.

Three of the runs first tried outgrew 6 GB, at 23 to 28 million states, with no failure: A -> ABC with four ballots and two events, the same with A old and local reads, and A -> ABC -> BCD
with four ballots. The chain with B old failed after 18 million states, before the rule above was added; that failure was not traced. Those, and three more that were stopped, are in `testing/spec/runs` with smaller bounds.
"Marks only" has no event, which still finds a lost mark.
