# One cut link kept a drain from ending

**Found by** an outside test of waves and statuses, at 70ac8b2b.

**How it showed.** With one link cut among five nodes, a drain stopped at 30 of 34 streams, named no obstacle, and said "11 s left".

**Cause.** A stream's jobs went to its first member, which plans no move that has a node it cannot reach.

**Fix.** They go to the first member that reaches everyone, or else the other members. A leader that cannot reach a node of the move hands the stream to the member that planned it, where it would have aborted. If the worker still has a cut link, the wave and the stream name it.

**Tests.** The first two in `MovesEndTest`.

**Cost.** For about a second after a node dies, its peers' jobs may go to another member. The fix applies from the third cluster version: the replay of 70ac8b2b's logs showed that jobs and obstacles are part of commands' answers.
