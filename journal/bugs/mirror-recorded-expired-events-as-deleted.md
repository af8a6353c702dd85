# The mirror recorded expired events as deleted

**Found by** an outside test of the mirror, by a model.

**How it showed.** A stream with `$maxAge` had only expired events at the first copy. The source refused an append that expected no stream, and the promoted standby stored it.

**Cause.** The metadata was set after the stand-in had been stored, and any change of the record writes down what has expired.

**Fix.** Metadata is copied before events and stand-ins.

**Test.** `MirrorStepsTest.aStreamWhoseEventsExpiredBeforeTheCopyStillExistsThoughItHasMetadata`.
