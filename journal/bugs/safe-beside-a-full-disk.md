# The cluster was "healthy" and a node "safe" beside a peer whose disk was full or hung

**How it showed.** Three idle nodes held 20 streams at factor 3, and n2 had 20 MiB left. The cluster was called healthy, and n1 safe to restart. Once n1 had stopped, every append was refused, and no stream was counted as waiting.
An idle n2 whose every flush hung had the same effect. So had a full n2 beside a dead n1: the streams served not even reads, and none was counted as waiting.

**Who found it.** A tester who attacked the operator's tools.

**Cause.** A disk showed in the statuses only through replicas that lagged, or a journal that waited. An idle node has neither, and the restart check only pinged.

**Fix.** A heartbeat says whether the node has room for appends. One that has not is shown as `full`, and is not ready. A stream with no majority that is up and has room is counted and listed as waiting, though it serves reads.
The restart check's probe now makes each peer flush, and waits for that. A node also watches the flush of the registry's mark, which follows every heartbeat, and shows as backlogged while one has taken over 2 s.

**Tests.** In `SafeToWipeTest`, `aNodeWhosePeerHasNoRoom`, `aNodeWhosePeerIsIdleOnADiskThatHangs` and `norIsThatPeerHealthy`. The simulator has no file for the mark, so the last covers only what the node does with the answer.

**Cost.** A heartbeat has one more byte, and a readiness one more value. Each restart check costs the node's peers a flush. A cluster with a full node is no longer healthy.
