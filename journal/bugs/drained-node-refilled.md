# A drain was done, and the drained node held streams

**What.** A node's disk was replaced while it was being drained. The node came back under a new id, which was not marked as draining, and the drain moved the old id's streams onto it. The drain then
reported "done", after which the documented procedure stops the node.

**How found.** The simulated operator, in seeds 2193220 and 2196475, two of 100,000.

**Fix.** An operator names a machine and not an id. So a node that joins under a name whose drain has not ended is draining too, and cancelling the drain releases it. After a drain has ended, a new disk joins as usual,
because draining first is how a disk with unreplicated streams is replaced. `StatusTest` has the scenario.

**What it taught.** Wherever a command turns a name into an id, ask what happens when the name gets another id before the command has finished.
