# A node that was cut off from the registry alone honoured a revoked token for seconds

**Found by.** A tester who ran the widened check of the promises, with seed 630202.

**How it showed.** A node could reach its peers, but not the registry. It still served a token, and kept its tail, 1.5 s after the token was revoked. The promise is about half a second.

**Cause.** It [asked its peers](cut-off-node-honours-a-revoked-token.md) only after three missed heartbeats, looked only twice a second, and could begin by asking itself, which took 3 s.

**Fix.** It asks after one missed heartbeat, and looks ten times a second. A node that has lost the registry too, and knows no better, says so at once.

**Test.** `KnownTokensTest.aNodeThatHasLostTheRegistrySaysSoAtOnce`, and the check's episode `revoking_beside_a_cut`.

**Cost.** While the registry is down, each node of a secured cluster asks its peers a few times a second. A revocation that is made just as the cut begins can still take 0.8 s and a round trip.
