# A salvage did not miss the newest nodes

**Found by** an outside test of the operator's procedures.

**How it showed.** A wave moved idle streams onto nodes that had been added for it. After the loss of the registry, a salvage without those nodes' directories exited with 0, and half the streams were gone.

**Cause.** A salvage asks for every id up to the highest that the directories know. They knew ids only from records and from statements to witnesses. The old copies had been freed with their records, and a node that takes no append states nothing.

**Fix.** Every node saves the highest id in its view, with [what it has heard of its peers](reverted-machine-outwaits-its-peers.md).

**Test.** `LostRegistryTest.theNewestNodeIsAskedForThoughNoOtherSharesAStreamWithIt`.

**Cost.** It waits for the third cluster version. A node that joined in the last five seconds before all others crashed may still be unknown.
