# A node that was cut off from the registry honoured a revoked token

**How it showed.** A node that has lost only the registry goes on serving its streams, and did so for a revoked token too, for as long as the cut lasted.

**Who found it.** The author of the tokens, who listed it as a limit.

**Cause.** A node learnt of revocations only from the answers to its own heartbeats.

**Fix.** After 1.5 s without such an answer, a secured node asks for the tokens as a client would, through any node, and goes on doing so until it hears the registry again.

**Test.** `TokenTest.aNodeThatIsCutOffFromTheRegistryLearnsOfARevocationThroughItsPeers`.

**Cost.** While the registry is down, each secured node keeps one request open, and opens connections to its peers for that. A revocation takes some seconds to reach a node in this way, and not half a second.

**What stayed open, and was wrongly called impossible.** Nodes that reached neither the registry nor any node that does still honoured the token. The argument was that they see the same in an outage of the registry,
which they must serve through. They do not: in an outage they still reach most other nodes. [A lease](../token-lease.md) now ends it within 60 s (`TokenLeaseTest`, `TokenGossipTest`).

**Later.** It [now asks sooner](revocation-is-slow-beside-a-cut.md), and takes [a peer's own copy](node-lacks-a-token-that-its-peers-have.md) too.
The script passed for a while, because a node that has been paused fetches the tokens over a link that the fault file does not cut. It now freezes the registry too.
