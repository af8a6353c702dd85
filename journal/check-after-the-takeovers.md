# The check after the takeovers, the windows and the rebuild

**Question.** Quick takeovers, demotion, the windows of moves, limits of tokens, the rebuild and a new pacer landed together. Each had been tried alone, most with only some hundreds of seeds. Do they hold together?

## 10,000 new seeds

Seeds 1100001 to 1110000 ran on the merged code, and four failed. Each passes with its fix, but the whole range was not run again.

| seeds | what happened | cause |
|---|---|---|
| 1105067, 1105335, 1106508 | A wave never ended after a pause. | A real fault, in [passing over stragglers](stragglers.md), which had met no new seeds before. |
| 1104030 | The rebuild refused to run. | The simulator's operator took a fresh export, which named a node that had never heard of its own joining, and did not look at the refusal. |

## The whole suite

It passed at the first merge, and failed once at the second. `LateCopyRecoveryTest` took two appends to share a flush, but the witnesses had kept only the later one, and the recovery rightly brought back just that. The test now judges each stream by itself. Someone who had not changed it checked that, and the change to the simulator's operator.

## The promises

`bin/check-promises --seed 2001 --minutes 13` ran after the last fix, with 662,000 attempts to append. Of the promises that it exercised, 82 held and one broke.
That was 57: running nodes broke off gRPC calls. At the first such moment the node's log shows that it reached no registry and that its requests timed out, which is the known issue of a node that is cut off. The later moments were not examined.

## What was not checked

- The mark of a salvage's restore has tests of the registry and of real processes, but neither a model nor a fault in the simulator.
- The simulator does not run shared sockets, which have a seeded test of their own.
- `bench storm --strict`, `bench overload`, `bench registry` with slow commits or 5,000 nodes, and a rebuild of two million streams were not run on a quiet machine. Nor was a wave on disks of 125 MiB/s.
