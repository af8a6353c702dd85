# A lone member rewrote files of the first release

Found by the project's own `ReleasedDataTest`. No release had it.

**How it showed.** A member of the registry that is started alone on the directory of 0.1.0 must leave it as it is. It now changed `raft-meta`, and added `raft-meta.conf.copy`.

**The cause.** The guards against a full disk pad the vote to a sector and keep a copy of the voters. They did so whenever Ratis started, also for a member that only listens.

**The fix.** Both wait until the member is admitted, at its start or while it runs. A review by a model found that the first fix missed the second case, and `FullDiskTest` now requires both files of a member that joins. A file that a full disk has emptied is still repaired at any start.

**Test.** `ReleasedDataTest.aStoppedClusterOfTheFirstReleaseIsUntouchedByLoneProcessesAndThenOpensWhole`.
