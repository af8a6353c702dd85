# One admission, one commit, and a context for each package

## The problem

Erasure, new rules for restores and a feed of all streams each need a new condition on appends or a new step at each commit. `RowLeaders.append` restated the conditions of `Appends.admit`, and `OpenRow` and `LeaderTerm` each raised the commit point alone. A condition that was added only to `Appends` would have held for the rare append, and not for the usual one, which a row takes.

Besides, 88 files could reach all 36 parts of `ShardContext`, and `Move` mixed its phases with 14 limits that only a simulated cluster could test.

## Admission and commit

`Admission.judge` is a pure function that returns an enum constant, so it allocates nothing. A row acts only on a yes, and otherwise unfolds, so the answers to clients are still written only in `Appends`.

Three checks stay outside it:

- **Memory.** A row has a bound on its unsealed bytes, and a replica one on its uncommitted tail. A replica also forgets old ids before it refuses, which a pure function cannot do.
- **A retry of the append that created the stream.** It looked as if rows had missed this check. They cannot need it: it applies only while the stream has no event, and such a replica is never folded.
- **Retries.** A replica may search the disk for them. A row takes only what is surely new.

`Commits.raise` is the one place where a leader's commit point rises. It does not answer or deliver. A row does both at once, for each append. A replica does them after its round is confirmed, and between them serves its reads, so one method for all three would have reordered messages. The answer itself is `Call.answerAppended` in both.

## The contexts

| option | lines of users that change | cost |
|---|---|---|
| An interface for each package, as `LocalNode` is | Every one that names a part, since `shard.peers` becomes `shard.peers()` | Conflicts with all other open work. The parts are final classes, so a test could still not stand in for them. |
| A chain of base classes | Only types | The packages' needs do not form a chain. |
| **A class of final fields for each package** | Types, and calls into another package | Each field is copied once in a constructor. |

Beyond the four parts that all share, `dedup` uses 5, `move` 9, `recovery` 10, `replication` 14, `background` 16 and `leader` 23. So `leader` is still wide, and the split only makes that visible. `agent` and `rejoin` reach into every shard, and keep the whole.

## The timing of moves

`MoveTiming` owns the limits and the moments from which they run, and asks an interface for the answer times. Passing those as a record would have computed the answer times of two majorities at each tick of each move, although nearly every tick needs neither.

## How it was checked

The simulator's fingerprints were the same before and after each step, for seeds 1 to 100. The two planted bugs whose lines moved to `Admission` are still caught.

## What it cost

`bin/streamlift bench` ran three times on each of two commits, in turn, on a quiet machine of 32 cores. The second has this change, erasure's new condition and the new warm-up. The processors waited at most 0.3% of the time. The load generator's lag was not kept, so these runs compare two commits and show no target met.

| | 8f5231ee | cdf4704a |
|---|---|---|
| Append p99 in the wave, ms | 7.26, 5.54, 6.56 | 5.76, 6.18, 8.06 |
| Append p99 before it | 4.67, 3.58, 3.95 | 3.76, 3.44, 4.02 |
| Append p99 after it | 3.74, 3.46, 3.41 | 3.10, 3.62, 3.63 |
| Streams moved a second | 3,736, 3,959, 4,433 | 3,805, 3,623, 4,071 |
| Appends for each second of processor | 2,599, 2,740, 2,783 | 2,798, 2,784, 2,728 |

Every difference lies within the spread of the runs.
