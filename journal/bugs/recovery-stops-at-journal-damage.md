# A recovery took a damaged journal for a short one

**Found by.** The outside review of `90fe847`.

**How it showed.** One bit flipped in one journal frame. `stream recover` brought every stream back without the events of all later frames, exited 0, and their positions went to new events.
If the frame was the last, it did not even warn.

**Cause.** The salvage used a restart's replay, which stops at the first bad frame and takes a bad last frame for a torn write. A copy had no way to say that its end was in doubt.

**Fix.** `JournalSalvage` reads every intact frame, and reports each break in order. A stream whose next change follows on by version is whole. After a missing change, `Salvage` goes on with the log
if the next write continues it, and otherwise keeps the two pieces as two copies. A stream with no write after the break has a hidden end, and stays lost until the operator gives `--on-damage`.

A first version dropped that doubt as soon as another copy was longer by one event, though the broken frames may have held thousands more, and also if the damaged copy looked abandoned
because they held its last changes. Now the doubt is dropped only for a disk that shows no part of the present history, and only if another copy does (`RecoveryPlanTest`).

**Tests.** `JournalTest.aSalvageReadsPastAnyFlippedBitAndSaysWhereItLostSomething`, the node's `SalvageTest`, and `SalvageTest.damageInAJournalIsReportedAndWhatFollowsItIsKept` on real processes.

**Cost.** Nothing says which streams a broken frame held, so every idle stream of that directory needs `--on-damage keep_events`, also after a power cut that only tore an unacknowledged frame.
The registry's witnessed position cannot settle that, since a frame may be acknowledged before it is witnessed.
