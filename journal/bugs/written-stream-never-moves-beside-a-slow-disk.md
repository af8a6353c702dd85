# A written stream never moved beside one slow disk

**Found by** the simulator, and left open after [two](slow-member-stalls-a-move.md) [fixes](two-slow-members-stop-a-move.md).

**How it showed.** A stream with 20 appends a second stayed at factor 1 for as long as one of its two new members took over 1.3 s to flush. Beside quicker members it moved, but its appends were held for 0.2 to 1.3 s. On separate machines that hold also met hot streams in an ordinary wave.

**Cause.** A promotion needed every member of the next quorum to reach the commit point, which the others keep raising. The leader held it still for that, and no hold may outlast an append's deadline.

**Fix.** The rule exists for one case, which [the model found](../model.md). A member answers, is rolled back, and its old answer commits an event that it no longer has. That needs the member to hold only what its earlier answers may have committed. The leader drops those answers when it hears of the restart, so its commit point at that moment is enough, and that point stands still. A member that has not restarted needs only the mark, which follows everything that the old quorum committed alone. The hold and its timing are gone.

We did not promote with a mere majority. A stream would then count as having three copies while one was still empty.

**Test.** `SlowTargetTest.itMovesWithNoAppendHeldForANewMemberThatNeverReachesTheCommitPoint`. Three cases of `MoveTimingTest` went with the hold. `theWaveNamesTheSlowNode` now uses a move to factor 2, which still has to wait.

The model has the new rule (`owed`), and a weakening of it that fails. Of its long runs, three were repeated: A to BCD and ABC to BCD with B old, which hold, and the weakening of the second, which fails. The counts of states in its table are from before.

**What remains.** If every majority of the next quorum is that slow, each append would wait too long under the joint ballot, and the move still waits for a pause. A written stream whose majority needs over 3 s to flush still serves no reads.

**Cost.** None in safety. The metric `streamlift_moves_held_commits_total`, which was internal, is gone.
