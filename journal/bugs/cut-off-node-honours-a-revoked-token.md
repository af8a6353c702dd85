# A node that was cut off from the registry honoured a revoked token

**How it showed.** A node that has lost only the registry goes on serving its streams, and did so for a revoked token too, for as long as the cut lasted.

**Who found it.** The author of the tokens, who listed it as a limit.

**Cause.** A node learnt of revocations only from the answers to its own heartbeats.

**Fix.** After 1.5 s without such an answer, a secured node asks for the tokens as a client would, through any node, and goes on doing so until it hears the registry again.

**Test.** `TokenTest.aNodeThatIsCutOffFromTheRegistryLearnsOfARevocationThroughItsPeers`.

**Cost.** While the registry is down, each secured node keeps one request open, and opens connections to its peers for that. A revocation takes some seconds to reach a node in this way, and not half a second.

**Still open.** Nodes that reach neither the registry nor any node that does still honour the token (`bin/known-issues cut-off-node-honours-a-revoked-token`). No fix is possible while streams must serve without the registry.
Such nodes receive exactly the same in two histories: in one the registry is down and the token is good, and in the other they are cut off and it has been revoked. They must serve it in the first, so they do in the second.

**Later.** It [now asks sooner](revocation-is-slow-beside-a-cut.md), and takes [a peer's own copy](node-lacks-a-token-that-its-peers-have.md) too.
The script passed for a while, because a node that has been paused fetches the tokens over a link that the fault file does not cut. It now freezes the registry too.
