# Fewer steps for the move of a short stream

**Problem.** The median stream has two events, and its move took 20 messages and five visits to each new replica: a sync, an election for the joint ballot, its mark, an election in
the new epoch, and its mark. A profile of a wave was flat. It was not the bytes, but the number of times that a cold stream was picked up.

**Options.**

| | messages | |
|---|---|---|
| As designed | 20 | |
| No votes for a lone owner's joint ballot | 16 | Votes find what lower ballots may have committed, and a lone owner has led all of those itself. |
| That, and none for the first ballot of the next epoch | 12 | It takes term 0, which is below every ballot that another node can take there. This is Paxos's first round. |
| **Those, and no sync for a log under 16 KiB** | **8** | The log goes with the joint mark. The sync only ever decided when to try; safety comes from the joint ballot. |
| Let the joint ballot carry on into the next epoch | 6 | Not built. The comparison after a crash, and the dropping of copies, both rely on a promise naming its epoch. |

The first three were built together (`bd51273`). They apply only to a quorum of one: [the model](model.md) shows that each rule about votes loses events in a quorum of three. A replica's state
now counts its sealed bytes, so the size is known without a read. A stream whose last move failed is synced all the same, so that a bad target shows itself before appends depend on it.

**What it gave** was not measured by itself, since the machine was overloaded at the time and [the heap](collectors.md#fresh-pages-on-many-cores) was changed in the same hour. With both, a fixed pace
that moves 250,000 streams in about 26 s had a p99 of 11 to 25 ms in each 5 s; a little faster, it had been 18 to 37. In `short-streams.json` 99% of moves took the short way.

**What went wrong.** A scenario with a target whose flush takes 380 ms failed: the move now *succeeded*, because its joint ballot needed one flush there instead of two, and so stayed under the 600 ms after
which a target is given up. The limit is now 300 ms for each flush.
