# `mirror status` did not see what the standby had lost

**Found by** an outside test of the mirror, by a model.

**How it showed.** The status exited with 0 while a third of the standby's streams were lost with a disk, after a false vouch had taken events there, and after an admin had deleted the events of a stream with a limit.

**Cause.** A quiet stream was compared only by its record, and none of these losses changes that, or does so in a way that a limit could explain.

**Fix.** `StandbyWatch` asks the standby's registry each second for lost and waiting streams, and for a new count of vouches. A new count starts a copy of all streams. A sweep checks a raised first position once in each epoch, and looks for metadata in both clusters.

**Test.** `MirrorLagTest`: `aQuietStreamThatTheStandbyHasLostIsNamed`, `eventsThatAFalseVouchTakesFromTheStandbyAreCopiedAgain` and `whatAnAdminDoesToAQuietStreamOfTheStandbyIsNamedThoughItHasALimit`.

**Cost.** The lag grows while the standby's registry is down. A sweep checks at most 10,000 raised first positions, and the next goes on from there. The count of vouches needs cluster version 5.
