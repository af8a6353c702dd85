# The moves of a cancelled wave crawled at the cap of a paused one

**How it showed.** A wave with a cap of 1 kB/s was paused. Another, with 500 kB/s, was cancelled while it copied 4 MiB. That copy then went on at the first wave's cap.

**Who found it.** The developer of [the caps for each job](one-cap-holds-every-move.md), by reading.

**Cause.** One job finished all the moves that no running wave wanted, under the strictest cap of the stopped waves, since nothing said which wave had begun a move.

**Fix.** A plan already names its wave, and the stream's row now keeps that until the move ends (`Row.mover`). Such a move is finished by a job with that wave's id and cap, whether the wave is paused, cancelled or overruled.
Its cap can be changed for as long as one of its moves is under way. A running wave, a drain or a repair that wants the stream still takes the move over, until it stops too.

**Tests.** In `CapsTest`, `theMovesThatACancelledWaveHasLeftAreNotHeldToTheCapOfAPausedOne` and `aMoveKeepsItsCapWhenAPausedWaveTakesItsStreamOver`.

**Cost.** A row has one more byte, in the same format 4 as [the chosen nodes](onto-excuses-other-streams.md). Several stopped waves may together copy the sum of their caps, as running ones do.

**Rejected.** A node could keep the last cap that it knew for each wave, but a restart would lose it, and changing the cap of a paused wave would have no effect.
