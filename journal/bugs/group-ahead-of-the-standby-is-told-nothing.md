# A group that was ahead of the standby was told nothing

**Found by** an outside test of the operator's tools, by a model, on real processes.

**How it showed.** Within the mirror's lag, a group handled three events and an erasure. After the promotion it was told nothing. Its index kept the lost events, and dropped a new event that took the erased position.

**Cause.** A tail names its position, so the stream's cut can judge it. A group starts anew on the standby with no positions, and no notice there names a cut. A stream that the standby lacks has no notice at all.

**Fix.** Unless the promotion is seen to lose nothing, it marks the stream of each group's note as restored (`GroupsAhead`). The group then gets `fell_behind` once for each partition, which has it rebuild its data. A promotion is seen to lose nothing if a running mirror reports, within five seconds, that it has all that the source had when the command began. The manual's first step has ended all writing by then.

| option | verdict |
|---|---|
| A `recovered` item for every stream | It takes a notice for each of millions, and still misses the streams that the standby lacks. |
| A `vouched` item | Its handler only alerts an operator, so the data would stay wrong. |
| Tell every group after every promotion | A planned switch that loses nothing would rebuild every index. |
| Append another note | A full standby could not be promoted, and a late mirror could append after it. |

**Cost.** After a disaster every inherited group rebuilds its data, even one that was not ahead, since nobody can tell. So does one after a promotion that was interrupted and run again. A promotion of a standby with such groups may begin up to five seconds later.

**What stays.** [A group that the mirror never saw](lagging-group-is-not-told-after-a-promotion.md) has no note to mark.

**Tests.** `InheritedGroupTest.aGroupThatMayBeAheadOfTheStandbyIsTold`. `aGroupIsNotToldOfExpiredNewsThatItHadHandled` shows that a planned switch tells nothing.
