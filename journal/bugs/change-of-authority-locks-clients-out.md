# A change of authority locked running clients out

**Found by** an outside test of what the project assumes of other software, at 70ac8b2b.

**How it showed.** After the documented steps, a Java client that had been running throughout reached no node.

**Cause.** It read `ca.pem` once. Only servers watched their files.

**Fix.** A client's handshake reads its files again, at most once a second. Doing so only after a failure was rejected, since the client would have gone on trusting the stolen authority.

**Tests.** `RenewalTest.aClientTrustsAnAuthorityThatItWasGivenAfterItsStart`.

**Cost.** A handshake may read three small files.
