# A sound witness was given up without force, and an old disk then passed for a good one

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**How it showed.** In the simulator, a node came back on an old disk, and only one peer had witnessed the append that it lacked. That peer started with its volume unmounted, and was replaced automatically since it
held no stream. The old disk was then admitted, with an acknowledged event gone and no error. `node retire` without `--force` did the same, and `node safe-to-restart` called the peer safe to wipe.

**Cause.** A boot does not wait for a witness that is retired, and nothing that retires a node counted what it had witnessed.

**Fix.** The streams at factor 1 of a node that is down count as depending on a witness, if without it the next boot could miss an acknowledged position (`WitnessAssignment.hingesOn`). An owner that looks up must first have been
heard from two seconds later than the witness, or than the request. `--replace-lost-disk` is still enough, since a disk that is gone can testify to nothing.

**Tests.** `WitnessAssignmentTest` and `WitnessesTest`. The simulator now excuses an unnoticed rollback only if a peer that had really witnessed for that boot lost its disk afterwards, or was retired.

**Cost.** In a cluster of two or three nodes, while a node with streams at factor 1 is down after a crash, its witnesses are retired only by force and are safe to restart only with `--allow-unreplicated`.
Retiring one that has just stopped takes two seconds.
