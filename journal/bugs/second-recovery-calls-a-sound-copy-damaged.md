# A second recovery calls a sound copy damaged

**Found by.** Seed 934206349 of the simulator, at 759a8ae9. The code is the same at fd4fe197.

**How it shows.** A stream was lost, and recovered from a copy that ended at position 579. Then it was lost again, and the operator offered the directory of the node that had been retired first. That was sound, was committed up to 579, and had twelve more events.
The plan took those twelve for a hole. Told to keep positions, it gave up all 579 events that it could read.

**What the command does.** This is from reading `RecoveryPolicy`, and was not run. With no `--on-damage` it refuses, and wrongly speaks of damage. It says that `keep_events` keeps events 0 to 578 and that `keep_positions` keeps none, and both are true. `keep_latest` keeps none either.

**Cause.** `RecoveryPlan.sinceLastRecovery` has a case for a copy that the earlier recovery cut at damage, which keeps the copy's end and shortens what can be read. A sound copy falls into that case if its commit point is exactly where the earlier recovery ended.

**Fix.** A sound copy is cut at that point instead. A first patch only skipped the case for sound copies, which would have given such a copy up if the earlier recovery had recorded no end, as the first release's did not.

**Test.** `RecoveryPlanTest.aSoundCopyThatWasCommittedJustAsFarAsAnEarlierRecoveryWentIsNotDamaged`, and the seed.

**Cost.** None.
