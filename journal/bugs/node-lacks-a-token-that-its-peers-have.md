# A node that lacked a token when the registry failed never got it from its peers

**Found by.** A tester who attacked the clients and connectors.

**How it showed.** A token was made while one node was paused, and then the registry died. The streams that this node led served no Java client with that token until the registry was back.
A node that had started within a tenth of a second of the outage knew no token at all. Its refusals also took 3 s, where an answer is due within 2.

**Cause.** A node that had lost the registry asked it through its peers, but never asked for a peer's own copy. A caller with an unknown token waited for the whole timeout of the link to the registry.

**Fix.** A peer answers such a question from its own copy if that is newer. An operator's `token list` still goes to the registry. This also carries a revocation that only some nodes had heard of. A caller waits for 1.2 s at most.

**Test.** `KnownTokensTest.aNodeThatHasLostTheRegistryTakesANewerCopyFromAPeer`.

**Cost.** One more field in the request for the tokens, and each node keeps the list as it got it.
