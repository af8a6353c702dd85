# A few calls that waited for a slow node were refused

**What.** Every flush took up to 318 ms a step, a wave ran, and one client sent ten appends a second, a few of them large. Six small appends were refused as "n1 is overloaded". Nothing was lost.

**How found.** The simulator, in seed 910653.

**Cause.** Large appends filled the window for a second, so four small calls stood in the client's queue. The client took any queue that stands at a slow node for overload, however little it holds.

**Fix.** An attempt gives back its room within a second. So a queue that fits in one window leaves within a second, and starts no overload. The rule covers only queues of fewer than 32 calls, so that real overload is refused as early as before. `OverloadTest.aFewCallsThatWaitForASlowNodeAreNotRefused` in the client shows it.

**Wrong guesses.** The first attempt left out nodes that say that they are slow, which was this very case. The second compared the queue's weight with the least window, and not with the granted one, so one large append among eleven still started the refusals.

**Cost.** A caller whose load is just above what its node serves is refused later, and until then its calls wait for up to a second instead of 250 ms. A queue that outweighs the window is still refused, so the same drill can still fail with enough large appends in a row.
