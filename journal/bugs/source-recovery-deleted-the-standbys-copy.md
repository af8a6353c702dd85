# A recovery at the source deleted the standby's only copy

**Found by** an outside test of the operator's tools, by a model.

**How it showed.** The source recovered a stream past one damaged event. Within two seconds the mirror deleted events 0 to 25 on the standby, which had the only sound copy.

**Cause.** A recovery records what damage took as a first position, just as a truncation does.

**Fix.** When the mirror first sees a recovery, it notes the source's first position in the standby's record. It keeps the events below that, and names the stream, until the source has let go of a later event.

**Test.** `MirrorTest.eventsThatARecoveryAtTheSourceGivesUpStayOnTheStandbyUntilTheSourceDeletesALaterOne`.

**Cost.** A true truncation that the mirror first sees together with a recovery is taken for a loss, and named.
