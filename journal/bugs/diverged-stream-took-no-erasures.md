# A diverged stream took no erasures

**Found by** a reading of the manual, by a model.

**How it showed.** Content that was erased at the source stayed readable on the standby.

**Cause.** An erasure is an event, and the stream took no more events.

**Fix.** `CommonErasures` reads the source's erasures, and erases each event that has the same id in both clusters, with an erasure of the standby's own.

**Test.** `MirrorTest.aDivergedStreamTakesTheErasuresOfTheCommonPartAndNoOthers`.

**Cost.** Each process of a mirror reads a diverged stream's source once from its start. The erasure moves the standby's end by one.
