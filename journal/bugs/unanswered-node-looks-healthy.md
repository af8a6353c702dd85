# A node that got no answers from the registry looked healthy

**Found by.** A tester who cut links in one direction, and then the simulator.

**How it showed.** A node's heartbeats arrived, but the answers did not, and the cluster was called healthy. When the node was cut off from its witnesses too, its streams at factor 1 served nothing, and were neither counted nor listed as waiting.

**Cause.** The registry took a heartbeat to show that the node was in touch.

**Fix.** Each heartbeat echoes the position of the last answer. A node whose echo has stood still for four seconds is now shown as unreachable, and its streams are counted like those of a node that is cut off from the registry alone: as unknown.
Those at factor 1 are counted and listed as waiting once it reports that too few of its witnesses answer, which it finds out with the first request that needs them.

**Test.** `UnansweredNodeTest`.

**Cost.** A node's row has one more field, and older rows still open. A node that returns from a pause or a cut can be shown as unreachable for one more heartbeat. Only the statuses change: such a node still counts as up, so its streams are not repaired elsewhere.

**Two gaps,** which a tester found. A lack of witnesses also listed the node's replicated streams, which need none. That is fixed, and in `UnansweredNodeTest`.
The other was a node whose heartbeats are lost, beside dead witnesses, whose streams were not listed as waiting. Taking witnesses that are down for dead was tried, and listed streams that served on the far side of a partition, so it was taken out.
The node now says in its answer to an inspection whether it lacks witnesses, and that decides the list (`aNodeThatTheRegistryDoesNotHearSaysWhetherItLacksWitnesses`). The registry cannot know, so it counts those streams as unknown.
This took wire version 8, and a node that is out of touch with the registry now keeps pinging its witnesses.

**What that left open.** That count should say "waiting". And in a partition that leaves no node on the registry's side in touch with a stream's nodes, the stream is counted and listed as waiting, though it serves the clients on its own side.
The registry hears the same whether those nodes are dead or cut off. The list could ask them all the same, but would then wait a second for each page of a dead node's streams. That was not tried.
Since then, a node with a live peer [reaches the registry through it](../relaying.md) and serves, and a stream whose nodes are silent is called "unreachable" (`PartialCutTest`).

**A third gap,** which `FailureTest` found on a fast machine. A node that was cut off from the registry just after its first heartbeat was listed as waiting though it served, since that heartbeat had said that it lacked the time of day.
For a node that is down, the list now takes the node's own word. The count still goes by that heartbeat.
