# A standby showed empty streams, and events that nobody had appended

**Found by** an outside test of the mirror, by a model.

**How it showed.** Half of the reads of streams with a count of 1 were empty on the standby, and 30 of 40 stayed so after a promotion. With an age limit too, 3% of reads showed stand-ins.

**Cause.** A gap was filled in up to four steps that readers could see. It relied on a stand-in's birth to expire the events before it, which failed when the stand-in needed no new mark.

**Fix.** The stand-ins and the next events are one append, and its commit also raises the first position. See [the mirror's steps](../mirror-steps.md).

**Test.** `MirrorStepsTest.aStreamThatOvertakesTheMirrorIsNeverEmptyAndShowsNoStandIn`. `MirrorStormTest` checks that no stream becomes empty unless its source was.

**Cost.** It needs cluster version 5 on the standby. A gap of over 4 MiB of stand-ins is still filled in steps, with the stream empty.
