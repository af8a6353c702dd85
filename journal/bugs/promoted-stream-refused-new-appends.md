# A promoted stream refused new appends for minutes

**Found by** an outside test of the mirror, by a model.

**How it showed.** A stream with a count of 1 had taken 400 appends. After a planned promotion, 50 of 50 appends with new ids ended "unknown", and the first succeeded 170 s later.

**Cause.** For each gap, the standby's record got the source's filter of gone ids. That holds every id once it has more than 256.

**Fix.** The mirror asks the source's leader for the ids of the events in the gap, and gives them to the stand-ins. The standby then recognises a retry as it does any other, and needs no filter.

**Test.** `MirrorStepsTest.aPromotedStreamKnowsTheIdsThatTheMirrorMissedAndTakesNewOnesAtOnce`.

**Cost.** Each gap costs the source one more request, which reads the gone events. Both clusters need version 5, and only a caller with a mirror's rights on `$feed/` is told the ids. The filter is still used at a first copy, for a gap of over 16 pages, and for one with no event after it.
