# A copy that had been freed was counted for good

**What.** A node freed a copy that had left, and its report to the registry was lost. The registry normally asks again, but not
about a stream that is lost, whose copies must be kept. If the stream was lost in between, the registry counted a copy that was not
there. No event was lost by it.

**How found.** Seed 163 of the simulator, twice, after unrelated changes had shifted its timing.

**A wrong first fix.** The first time, a new plan had freed the copy, so the registry was made to ask about every stream whose plan
listed the node. The second time an ordinary order had freed it. The fault was the lost report, whatever had caused the freeing.

| option | |
|---|---|
| Ask about every copy on every pass | The copies of lost streams would be loaded and reported each second, until someone recovered them. |
| Store the boot in the registry's note | It is exact, but changes a stored form and a logged rule. |
| The node repeats its report, and is asked about every copy for a minute after a start | Chosen. It changes only a query. A node with more copies than it can go through in that minute may still leave one counted. |

`LeftCopiesTest` has both cases, with and without a crash. Both failed before.
