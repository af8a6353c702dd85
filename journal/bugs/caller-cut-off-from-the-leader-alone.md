# A caller that cannot reach a stream's leader is not served by the other members

**Found by.** A tester who attacked the clients and connectors.

**How it shows.** The link between one node and the leader of a stream is cut, and all others work. HTTP and gRPC calls for that stream through that node are refused for as long as the cut lasts, and its tails end with an error.
A Java client that cannot reach the leader fares the same. Every other node serves the stream. Nothing is lost, and no answer is wrong.

**Cause.** Members redirect, and never relay. They see that the leader is alive, so they do not take over.

**Considered, and not built.** Taking over for one caller would break the promise that one bad link deposes nobody, and two such callers would pass the lead back and forth.
Relaying would be a new path for every kind of request, with its own deadlines and limits, which is more than a fix.

**Fix.** That was a wrong guess. A peer now [relays the whole connection](../relaying.md), which needs no path for any kind of request.

**Tests.** `PartialCutTest`, `RelayTest` and `PartialPartitionTest`.
