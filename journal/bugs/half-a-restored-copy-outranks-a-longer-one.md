# Half of a restored copy outranked a longer one

**Found by** a reading of `Replicas.restore`, and confirmed in the simulator.

**How it showed.** A recovery broke off because its heir died. The next one was given the heir's directory and that of another member, and kept the heir's few events in place of the member's many. That happened in 12 of 24 seeds, and at worst it kept 3 events of 15.

**Cause.** The heir labelled every part with the ballot that the whole copy ended in. Copies rank by ballot first, so any prefix of it outranked every copy of an earlier ballot. The labels stayed after the recovery, so a sync node that had copied part of that stream would rank too high as well.

**Options.**

| option | verdict |
|---|---|
| The reader of a directory passes over a restored copy that was never led. | It gives up a finished copy too, and does nothing for the sync node. |
| Parts have a ballot below all others, and the last one brings the rank. | It was the first plan. But half a copy then loses to a shorter one, which also gives up events. And halves of two histories would share a ballot, so a recovery would fill one's holes from the other. |
| Each part has the ballot that it was written in, and the last one brings the copy's final mark. | Chosen. Every point of the heir's log is then a point of the original, so no rule that compares copies needs an exception. |

**Fix.** The sender adds the part's ballot to its notes, which an earlier node ignores. A part no longer spans a change of ballot, except within its first 32 KiB, where no log is cut. The heir uses the ballot from the fourth cluster version on.

**Test.** `HalfRestoredCopyTest` varies the elections, the sizes, the seals and the part at which the recovery breaks off, and requires the longer of the two copies either way.

**Cost.** A copy takes up to one more request for each change of ballot in its history. That was not timed.

**What remains.** A copy that an earlier release has restored keeps its labels, and so does one that an earlier command line sends.
