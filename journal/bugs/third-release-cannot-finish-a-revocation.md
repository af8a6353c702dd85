# The client of 0.3.0 could not finish revoking a later token

- **Found by** an outside test of upgrades, by a model.
- **How it showed.** `token revoke` of 0.3.0 always exited with 4 and said "Repeat this until it succeeds" for a token that expires, although the token was revoked. The Java client of 0.3.0 is promised to work with every release, so this was a fault even after 0.3.0's servers were no longer served.
- **Cause.** The answer holds the token, with its expiry and with the rights `erase` and `operate`. That client can read none of those, and closes the connection.
- **Fix.** A node leaves them out of a revocation's answer to a client that does not name its release (`EarlierRevocations`).
- **Cost.** The clients of 0.3.0 and 0.4.0 send the same bytes, so `token revoke --json` of 0.4.0 no longer shows them either. Its `token list` still does.
- **Not changed.** The list of 0.3.0 still fails on a token with one of those rights, as the upgrade steps of 0.4.0 say. A list that hid a live token's rights would be a wrong answer.
- **Test.** `ReleasedClientTest.theThirdReleaseRevokesATokenThatItCouldNotHaveMade`.
