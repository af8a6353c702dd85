# A restore misjudged ages after a salvage, and after one fast stamp

**Found by** outside tests of [the fix for slow clocks](restore-expires-young-events.md).

**How it showed.** After the restore of a salvage, young events that a slow clock had stamped were gone. And after one event that a fast clock had stamped, all later ones counted as new, so eleven expired events showed.

**Cause.** A salvage saved no ages. A restore could only make events younger than the latest time in their stream, by sending an earlier time of day.

**Fix.** One rule, in `RestoredBirths`: an event counts from its measured birth, but not from before any time in its stream so far that has passed. The restore sends each event's birth where that differs from an import's.
A salvage takes the ages from the replicas' marks, at the last reading of the age clock that the directory shows. The registry now gives a backup the later of its own time of day and that of most machines, so one slow machine that runs the backup and leads everything does no harm.

| other option | why not |
|---|---|
| Trust the measured birth alone | A backup made while every clock is slow looks like one made after a fast clock was corrected. Its restore would expire young events. |
| Save the time of day beside the age clock, so that a salvage can count the outage | It is the slow machine's own time if that also leads the registry. |

**Found in the fix.** An outside test showed that a salvage took the ages from the first of equal copies, though its node had stopped long before the others. It now prefers the copy that has measured longest. Only that test's script has checked this.

**Tests.** `AfterRestoreTest.eventsKeepTheirAgesThoughTheFirstWasStampedSoManyHoursOff`, `AgreedTimeTest.aBackupIsNotGivenTheTimeOfASlowRegistry` and `RestoredBirthsTest`.

**Cost.** The client protocol has a new kind of import. Salvaged events expire later by the time between the nodes' stop and the salvage, and by up to ten minutes more after a crash, since the clock is saved that seldom while the registry runs.
If a fast stamp's time has passed by the restore, the events just after it are late by up to that clock's error.
