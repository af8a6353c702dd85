# A stream's replicas took 3 to 8 s to show

**Found by.** The outside review of `90fe847`.

**What.** `GET /v1/streams/{name}/replicas` took 3 to 4 s beside a paused node, and 8 s while the registry was paused. A request about a stream is promised an answer within 2 s.

**Cause.** It shared its deadlines with the listing of the cluster's streams: 8 s for each question to the registry, and then 3 s for the nodes.

**Fix.** The request has one deadline of 1.7 s, of which the registry may take 1.2. Beside a paused leader, the slowest of 18 answers then took 1.8 s.

**Test.** `HttpApiTest.theReplicasOfAStreamAreNotWaitedForAsLongAsTheCluster` covers the wait for the registry. The wait for a node was measured on real processes.

**Cost.** A slow registry gives 503 sooner, and a node that needs over half a second may be shown as unreachable.
