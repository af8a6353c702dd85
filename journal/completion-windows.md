# Windows that follow completions

## Repair on starved nodes stood still

With seven servers and two busy loops on one core, a repair of 20,000 streams had 9,206 in mid-move after a minute, and had promoted none.
`MoveScheduler` kept 1,024 moves open, but a move gave up its place after 5 s, so that giants would hold up nobody. So the bound was a rate of 200 a second, and no bound at all.
Every open move is ticked and probes its members. That work grew until nothing else was done.

`OpenMoves` now keeps a window for each route, which is a set of targets. A short move keeps its place for up to a minute, and only a long copy gives it up after 5 s.

| the same run, on shared cores | most in mid-move | promoted |
|---|---|---|
| 1,024, given up after 5 s | 9,206 and rising | none in 45 s |
| 16 for each route, and as many more as were promoted in the last 2 s | 762 | all 20,000 in two minutes |

**That first rule had a flaw, which we found by thought and not by a run.** If answers come all at once, as a batch's do, the whole batch counts as "in the last 2 s" however long it took. The window then grows by its least size in every round trip.
So `CompletionWindow` goes by how long each piece of work took, as FAST TCP does. It settles at the same size when answers come evenly, and needs no clock.

A single window for the whole loop was not built. One stopped target would have filled it.
