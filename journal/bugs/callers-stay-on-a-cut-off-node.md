# Callers stayed on a node that was cut off

**Found by** an outside test of the clients and connectors, at 70ac8b2b.

**How it showed.** A stock KurrentDB client whose node was cut off from the other servers stored nothing in 77 s. The example gateway's watchers got none of 97 posts in 100 s. Both moved at once if the node was killed instead.

**Cause.** The node reported each failure as one stream's, which no client takes for a reason to leave. Its gossip and its health checks showed nothing. `PeerCutDetector` judged only while the registry answered.

**Fix.** The node now judges its `Reach` without the registry too, and `CutOff` passes that to the port. Readiness and gossip turn new callers away, and a caller that goes unserved loses its connection or its set.

Three simpler designs were dropped before they were built. Refusing everything would have stopped the streams that lie wholly on the smaller side. Ending calls with UNAVAILABLE would have told a change in doubt that it had no effect, while a closed connection already means "unknown". Always refusing gossip would have locked clients out of the survivors of a large outage, so only a node that reaches nobody does that.

**Tests.** `CutOffNodeTest` and `CutOffTest`.

**Cost.** Every gRPC connection to the node breaks once when the cut is found, even if its streams are served. While the registry and most nodes are dead, no node is ready, and a Kubernetes Service has no endpoint. During an outage of the registry each node pings up to 32 peers.
