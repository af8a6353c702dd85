# A node that had been paused let in a token that was revoked meanwhile

**Found by.** A tester who attacked the clients and connectors.

**How it showed.** A node was paused, a token was revoked, and ten seconds later the token opened a connection to that node. Once it resumed, it served a read and an append.

**Cause.** A node learns of revocations from the answers to its heartbeats, and trusted its table of tokens at any age until the next one.

**Fix.** A process that finds that it has not run for a second fetches the tokens, and identifies nobody until that is answered. It waits for one second at most, since it must serve through an outage of the registry.
A native connection that was identified before the pause keeps its rights until that same answer, which is within the half second that a revocation may take.

**Tests.** `KnownTokensTest.aProcessThatWasPausedAsksBeforeItLetsAnyoneIn` and `itGoesOnWithWhatItKnowsIfTheRegistryDoesNotAnswer`.

**Cost.** On a secured cluster, the first requests after a pause wait for one round trip to the registry, or for a second if it is down.
