# One start on an old copy condemns the true disk (open)

**Found by** an outside test of the admitted faults, at 70ac8b2b.

**How it shows.** A node starts once on an old copy while its witnesses are down. Its true disk is then refused as old, and its streams at factor 1 need a forced retirement and a recovery.

**Cause.** The copy's heartbeats raise the boot and position that the registry holds against every later start.

**The attempt** is [a patch](../variants/true-disk-after-an-old-copy.patch). A longer disk that has never run unverified takes the copy's place, and the copy's reports are taken back.
For replicated streams that is a rollback after heartbeats that never arrived, so the disk inherits no farewell, comparison or fence, and no vouch covers it until it is proven.

**What passed with it.** The original case and seven earlier cases of old disks and vouches, on real processes. The patch's own tests. `witnesses.pml` with two witnesses and up to five boots, and with three witnesses and three boots.

**Why it is not applied.** It relaxes the rule that no disk starts behind a report, and the simulator's check of that rule. No outside test has tried to break it.

**What remains.**

- It has met no random seeds, and not every run of the model. No model covers its replicated side.
- The true disk is still refused if a decision may rely on the copy, such as a promotion, a retirement, or a witness dropping an event that it has handed back. A lookup of a stream at factor 1 sends the same request as a hand-back, so it counts too.

**Wrong guesses.** Making the start count as unclean was not enough, since the copy's farewell is read in a second place.
The model was expected to fail without the rule on hand-backs, and held. The loss that the rule prevents seems to take two different old copies, and the model has one.

**Test.** `FrozenStreamIssues.theTrueDiskServesAfterOneStartOnAnOldCopyWithoutWitnesses`, which is expected to fail.
