# A starved leader of a hot stream

**Problem.** [At full size](where-the-time-goes.md#the-second-run), 25,588 appends of one hot stream at factor 3 failed in 15 s, while the machine that probably led it lost over 60% of its time. No member relieved it. That run kept no trace, so the cause was worked out from the code, and reproduced in the simulator. It is the likely cause, and not a proven one.

**The reproduction.** A client that sheds as the Java client does sends 4,000 appends a second. Their leader is stopped for 60% of the time, 60 ms at once, and its tasks take 16 times as long. Its peers are stopped for a quarter of the time, as at full size. A quarter to a third of the appends then failed, for as long as the run lasted, while both followers were fit and idle. At full size it had been two fifths.

| how a starved leader kept its stream | what was done |
|---|---|
| It was never *slow*. That takes ticks which are 100 ms late, and the window keeps the queue short enough to prevent them. The client sheds the rest, and the node only says that it is busy. | A node whose window is cut is now judged for demotion by a rule of its own. |
| It was not *demoted*. That takes three times the lateness of its third latest peer, which is out of reach once peers are a third late, or three are demoted. Its memory of 10 s also needs longer than the failure lasted. | That rule goes by the last second. Over a third of the ticks must be late, and half as many again as on the median peer, plus a tenth. Demoted peers count as the latest. |
| A demoted node yielded only to a fit member. On such hosts members are often busy, or demoted too. | A node that is demoted and busy counts as slow for `SlowSpell`. After 2 s it yields to any member that has not been so for half a minute. |
| Those 2 s were counted in ticks, and a starved loop has half as many. | They are now measured, with a pause counting for 0.2 s at most. |
| After the handover, the appends in the client's queue still passed through the old leader's window of 8 to be told so. The last took 8.9 s. | When a slow or demoted node names another leader, the stream's queued appends follow at the next tick. |
| The stream was given back as soon as the starved node was fit, which it was once it led nothing. | A demotion lasts a minute at least. |
| A leader in mid-move hands nothing over. | Nothing. Clients go round a demoted node, and the member that they ask wins its pre-vote. |
| A successor must be synced, with under 512 KB unacknowledged. | Nothing. We suspected this, and let any member succeed that holds all that is committed. The handover came no sooner, since each cut of the window lets the followers catch up, so that was taken out again. |

**Options.** Calling such a node slow would have been the smallest change, but slowness also steers placement, readiness and waves. Moving only hot streams is [the rule that demotion replaced](jittery-leaders.md). Demotion already has the damping, the clients' detours and the status.

**Result, in the simulator only.** The stream is relieved after 3 to 5 s, or 7 s if both members are demoted. By then 2,500 to 7,400 appends have been refused, and none is afterwards. A client begins to shed after a second, and a shorter proof would demote nodes for bursts.

**Cost.** A node cannot tell a slow machine from a stream that is too much for all its loops, which matters if it has only one. Such a stream demotes each of its members in turn, and then changes hands at most twice a minute for each. The same happens if all machines become slow at once and only the leader is loaded, since its peers' figures lag by seconds. A cluster that is evenly overloaded demotes nobody, because each node that holds its clients back tells its peers the figure of its last second.

**Tests.** `StarvedLeaderTest` has a case for each row that was changed, and for the move. `SlowNodeTest` now also shows that a slow leader denies a pre-vote with no round.
