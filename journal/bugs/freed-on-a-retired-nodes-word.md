# A left copy was freed on the word of a node that had been retired

**Found by.** Seed 82002230 of the simulator.

**How it showed.** A stream's only owner was retired by force while it ran. 32 ms later it told a node that the stream had left that it held the events, and that node freed its copy. The stream was lost by then, and a lost stream's copies must be kept.

**Cause.** The node judged by its own view whether the stream was lost. A view is half a second old, and any age if the node is cut off from the registry. A copy that makes room for a new plan needed no order from the registry at all.

**Fix.** After the quorum has answered, the node asks the registry through its log (`RecordChange.MayFree`). So each freeing is ordered with each retirement. One that comes after the stream was lost is refused, and one that comes before is an ordinary freeing.

That answer can be late too, and a recovery may have chosen the copy meanwhile. With only the first fix, the recovered stream was then empty. So a node forgets its question whenever a recovery reads the copy.

| option | |
|---|---|
| The owner asks its witnesses before it answers | They are as late to hear of a retirement as it is. |
| A retirement waits until every node with a left copy has heard of it | Force must work while nodes are out of reach. |
| A lease from the registry, which a retirement waits out | It closes the last moment too, but rests on timers, and every forced retirement would wait. |
| Ask the registry last | Chosen. It costs one more logged change for each copy that is freed, in the same batches. A wave from factor 1 to 3 frees none. |

**Tests.** `LeftCopiesTest.aCopyIsNotFreedOnTheWordOfAnOwnerThatHasBeenRetired` and `aLateAnswerOfTheRegistryFreesNoCopyThatARecoveryHasChosen`. Each failed without its half of the fix. The checker is unchanged. The model takes a copy that has left as gone, so it is unchanged too.
