# A standby showed empty streams, and events that nobody had appended

**Found by** an outside test of the mirror, by a model.

**How it showed.** Half of the reads of streams with a count of 1 were empty on the standby, and 30 of 40 stayed so after a promotion. With an age limit too, 3% of reads showed stand-ins.

**Cause.** A gap was filled in up to four steps that readers could see. It relied on a stand-in's birth to expire the events before it, which failed when the stand-in needed no new mark.

**Fix.** The stand-ins and the next events are one append, and its commit also raises the first position. See [the mirror's steps](../mirror-steps.md).

**Test.** `MirrorStepsTest.aStreamThatOvertakesTheMirrorIsNeverEmptyAndShowsNoStandIn`. `MirrorStormTest` checks that no stream becomes empty unless its source was.

**Cost.** It needs cluster version 5 on the standby. A gap of over 4 MiB of stand-ins is still filled in steps, with the stream empty.

**The large gap, later.** Such a stream read as empty, and a promotion opened it so with exit code 0. An application would have taken that for a stream without state.

It cannot show its old events meanwhile, since a promotion would then have to take the stand-ins off the log's end. Keeping the first new append in another stream would let a promotion finish the gap, but that copy would escape erasures, and reads would still be empty. A log that skips positions is the whole cure, and a new case for every rule of replication.

So the state is now told apart. Before the mirror takes the old events, it notes `Filling` in the record. While the stream has that note and shows no event, its leader refuses reads, a backup and an export name it, and a promotion leaves it closed unless it is given `--accept-incomplete`. The note stays until the events are there, so such a gap uses no skip at its end. It costs two more epochs for each such gap. The test is `StandbyNotesTest.aStreamInTheMiddleOfALargeGapNeverPassesForEmpty`.
