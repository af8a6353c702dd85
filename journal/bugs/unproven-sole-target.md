# An unproven node could be promoted to be the whole quorum

**What.** A stream shrinks from A, B, C to A. B leads a joint ballot, has committed its mark, and is slow to promote. A and C elect a
later joint ballot and commit y. A is rolled back, forgets all that, and acknowledges B's mark in its new boot. It is unproven, and
says that it needs B and C; but they are not in `next`, so there its answer counts. B promotes. A is now the whole quorum, with nobody
to wait for, and y is gone, though it was acknowledged at factor 3 and C still has it.

**How found.** By the model, after the code was written and 70 runs had come out as expected. None of them had put the old disk on the sole
target of a move from factor 3 (`PROMOTES_UNPROVEN_OWNER`).

**Fix.** If `next` has one member, it must be proven before the promotion (`Move.advance`). A larger `next` does not need this, and
asking it would stall repairs behind a dead peer.

**What it taught.** Doubt is kept as a set of nodes, so a change of record can empty it without resolving it. And a pass is worth only
the choice of runs: this one was added to fill a gap in the list, with no fault suspected.
