# One wave onto chosen nodes hid every other stream that lay on them in too few zones

**How it showed.** With nodes a1, a2, b and c in three zones, a wave put the streams of one prefix `--onto a1,a2,b`. Any other stream that was created while c was down lay on the same three nodes. It was not shown as degraded,
and was never spread, so the loss of zone a would have lost it from a cluster that was called healthy.

**Who found it.** The developer of [the rule about zones](two-copies-in-one-zone.md), by reading.

**Cause.** The registry judges streams by their shape, which was only their nodes. It could not tell the wave's streams from others, and excused them all.

**Fix.** A stream's row, and so its shape, now says which list of nodes an operator chose for it (`Row.chosen`). The active upgrade that has the stream sets or clears that at each change of the record, and also in its sweep,
since a stream that is already in place has no such change. Only quorums with two members in one zone are marked, and waves that name the same nodes share a number, so shapes stay few.

**Tests.** `ChosenNodesTest`, and in `ZonesTest`, `aWaveOntoChosenNodesExcusesOnlyItsOwnStreams` and `aStreamIsJudgedAmongTheNodesOfTheLatestWaveThatHasIt`.

**Cost.** A row has one more byte. A sweep writes the rows whose mark changes. A later upgrade without `--onto` now spreads the streams that it selects, where it used to leave them.
A member's directory has format 4; an older one gets a clear error and is not changed.

**Rejected.** Ignoring waves that have ended would undo what their operators chose. Judging by the wave's range of names would need a scan for each status.
