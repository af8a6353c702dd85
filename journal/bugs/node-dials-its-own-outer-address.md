# A node behind a NAT could not serve HTTP

**Found by** an outside test of addresses.

**How it showed.** A lone node with `--advertise` served native clients, and answered every HTTP read with 503.

**Cause.** Its own client used the bound address only as a seed, and then dialled the advertised one, which the NAT did not loop back.

**Fix.** That client dials the bound address in place of the advertised one.

**Test.** `SocketsTest.aNodesOwnClientDoesNotNeedItsAdvertisedAddress`.

**Cost.** None.
