# A salvage filled a hole with erased content

**Found by** an outside test of the operator's tools, by a model, on real directories.

**How it showed.** One member was down while events were erased, and the other two were damaged. The salvage wrote the erased content into the backup, and reads showed it during the restore, until the erasure's record had arrived.

**Cause.** Each copy hides only what its own erasures name, and the lagging copy filled the hole.

**Fix.** If several copies supply a stream, `RecoveryPlan.read` first collects the erasures from all their shares, and applies them to each. That holds for a forced recovery too. The best copy's state would not have done, since it forgets an erasure once its history has been rewritten.

**Cost.** Such a stream is read twice.

**Test.** `RecoveryPlanTest.aCopyThatMissedAnErasureFillsAHoleWithoutTheErasedContent`.
