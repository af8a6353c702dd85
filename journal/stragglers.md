# Stragglers, and who sends to whom

**A wave could freeze.** Two seeds in 5,500 had a wave that never ended. Giving a straggler's streams back left their route's turn at the pacer. A pause then cancelled that turn, but forgot it only for routes that still had streams, so the route never asked again. A pause now forgets every turn that it cancels.

## The problem

At full size, the last 4% of a wave onto 20 new nodes took 40% of its time. One of those nodes had lost 35% of its processor time to its host.
A stream waited for its usual targets however slow they were, unless they held up a joint ballot three times. An idle stream never does.

Every sender also sent to every target, since the targets were chosen by slot. With 980 senders that made 5,921 shapes of quorum for the registry.

## Targets by sender

`OntoTable` sorts the slots by their present homes, and the rows of the targets' own slot table by their nodes, and deals one to the other in order. The load is as even as before, because the rows are the same.
From 120 nodes onto 21, no target has more than 35 senders, where the first that we counted had 51. From 980 onto 20 none has more than 200, against 328 for the first, though each sender had only ten streams.

We first thought of a plain permutation of all slots. If only a few nodes are to be emptied, that gives all their streams to as few targets. So only the slots that must leave are dealt, and they are stretched over the whole table.
A wave that selects by node has one sender, and keeps the old choice. New streams take their quorum from the same table in a logged command, so the change waits for cluster version 4.

A sender now has three to five targets, so one straggler holds up all of its streams. That made the next part necessary.

## Passing over

`Stragglers` names the targets that are slow, demoted, or lost twice in 30 s. The node sends that list with each request for a page, and gives back the streams that were already waiting for such a target.

- **The existing list of avoided nodes would not do.** The registry obeys it even if that puts two copies in one zone, which a repair then undoes. So stragglers have a list of their own, which never costs a zone.
- **They are passed over one at a time.** The first version left them all out at once. One that was alone in its zone then protected the others, and a test showed it.
- **Grants are no sign.** We had meant to pass over a target that grants under half of its zone's median. But a grant never exceeds 1.5 times its use, and all of a sender's targets are used alike. Senders whose targets are all saturated would also wander over every node.
  So a target whose disk is merely slower than its neighbours', and not late by 100 ms, is still waited for.
- **A demoted node keeps working.** It is listed only while 1,024 streams wait for it. Leaving it out altogether made a short wave slower than doing nothing: 9.75 s against 8.5. With 256 it took a tenth of its zone's streams, and gained nothing in one seed of two.
  Its healthy neighbour was then at its own floor, and was the limit.

These are simulated seconds, of seeds 1 and 2. Three nodes move 30,000 streams onto six under appends, and two of the six are stopped for a third of the time. With no stops the wave takes 16.0 s in both.

| stops | without passing over | with a backlog of 256 | with 1,024, as it is |
|---|---|---|---|
| Of 8 ms | 21.5; 20.0 | 20.5; 21.25 | 19.5; 19.0 |
| Of 1 s | 32.25; 34.5 | 23.25; 18.75 | Not run, since the backlog does not apply |

**The target was at most a quarter longer.** Short stops cost 19 and 22%. Long ones cost 17% in one seed and 45% in the other, which misses it. The backlog was chosen on these same two seeds.
Before nodes were demoted, we judged a target by its jitter against the sender's. That gained nothing with short stops (21.25 and 20.25, against 19.0 and 20.5), probably because the slow nodes then led busy streams and strained the others.

Work takes no time in the simulator, so this shows the pacing and not the processors.

On real processes, `bench onto --streams 40000 --seconds 58` took 43.6 s with stops of 8 ms, and 34.8 s with `--stopped 0`. **That is 25.4% longer, which just misses the target.** It is one pair of runs, side by side on 8 cores each, with 0.4% stolen and a lag p99 of 10 ms. The append p99 was 129 and 108 ms.
The stopped nodes got a third of the replicas, so they were never passed over. Stops of 1 s were not timed.

## A client's pings

A client pinged each node on which it had only quiet tails after 200 ms. With tails on 1,000 nodes that made 5,000 pings a second.
The wait now grows by a millisecond for each such node beyond 200, up to a second, which makes 1,000 pings a second. Such a client's quiet tails leave a paused node up to 0.8 s later. Links with calls are pinged as before.
Having peers tell clients of a loss would win that time back, and was not built.
