# Streams that served were counted as waiting

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**What.** A node was cut off from the registry only. Its streams took appends, and `node list` and the console counted them as waiting.

**Cause.** The count comes from the registry, which took every node that it did not hear for stopped.

**Fix.** Every node pings those that are down. If none reports such a node as unreachable, 2 s after it was marked down, the streams that lack only that node are counted as "unknown" and not as waiting.

They cannot be counted as serving. One whose creation or change of retention was in doubt at the cut does wait for the registry, and only its node could say so. The metric `streams_waiting` is an upper bound for alerts, and so includes both.

**Tests.** `OperatorTest`. The simulator accepts "unknown" for a stream that does not serve only while a node really runs though it is down.

**Cost.** The status has one more number. For the first 2 s after the node is marked down, its streams still count as waiting.
