# A full standby took no truncation that lay beyond its end

**Found by** an outside test of the operator's tools, by a model, on real processes.

**How it showed.** The standby's disk filled, so it fell behind. The operator truncated the large stream at the source to make room. The standby kept all of it, and stayed full.

**Cause.** Such a truncation comes in one step with the next events, so that the stream is never empty. The full disk refused those events.

**Fix.** After that refusal the mirror deletes all but the standby's last event. Deleting that too would have left a promotion with an empty stream, for the sake of one event's room.

**Test.** `MirrorTest.aFullStandbyMakesRoomOnceTheSourceIsTruncatedBeyondItsEnd`.
