# A node that had been paused let in a token that was revoked meanwhile

**Found by.** A tester who attacked the clients and connectors.

**How it showed.** A node was paused, a token was revoked, and ten seconds later the token opened a connection to that node. Once it resumed, it served a read and an append.

**Cause.** A node learns of revocations from the answers to its heartbeats, and trusted its table of tokens at any age until the next one.

**Fix.** A process that finds that it has not run for a second fetches the tokens, and identifies nobody until that is answered. It waits for 1.2 s at most, since it must serve through an outage of the registry.

**A hole in the first fix.** A tester who attacked it had a tail open before the pause, and was sent an event from 5 s after the revocation. Now nothing is sent to a caller who may hold a token until that same answer has come (`HeldAfterPause`).
If it shows any revocation, the connections that had something held are closed, and those who still have their rights connect again. Requests that lay in a socket through the pause are [past their deadlines](paused-node-runs-old-requests.md).

**Tests.** `KnownTokensTest.aProcessThatWasPausedAsksBeforeItLetsAnyoneIn`, `norDoesItSendAnythingUntilItKnowsThatNoTokenWasRevoked` and `itGoesOnWithWhatItKnowsIfTheRegistryDoesNotAnswer`.

**Cost.** On a secured cluster, the first answers after a pause wait for one round trip to the registry, or for 1.2 s if it is down.
