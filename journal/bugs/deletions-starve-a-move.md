# A stream that is truncated often never finishes a move

**How it showed.** In a run with faults, a wave did not end in 90 s. One stream, which was truncated or deleted about twice a second, went through 190 epochs and stayed at factor 2.

**Cause.** A change of retention takes a new epoch, which ends the move as an abort does, and no copy is kept from one plan to the next. So a stream moves only if its whole copy fits between two changes.
One with much history also waits a second before it goes joint. Repairs are moves too.

**Still open.** No fix has been tried. `MoveIssues` shows it. Refusing deletions during a move would end it, but for as long as the copy takes, which may be hours. The better way is to let a change with no condition keep
the plan. That changes what an epoch means to ballots and sync nodes, so it must begin in the model.
