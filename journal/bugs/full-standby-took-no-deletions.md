# A full standby took no deletions

**Found by** an outside test of the operator's tools, by a model.

**How it showed.** The standby's disk filled. A deletion at the source, meant to make room, never arrived, and `mirror promote` failed.

**Cause.** A mirror that cannot append its report stops working, and a promotion begins with a report.

**Fix.** The mirror's own streams are let into the room that is kept beyond the limit for appends. They keep one event each.

**Test.** `MirrorTest.aFullStandbyStillTakesDeletionsAndCanBePromoted`.
