# Over HTTP, a deletion was made seconds after its token had been revoked

**Found by.** A tester of the clients.

**How it showed.** A deletion for good waited in a node for the stream's paused owner. Its token was revoked. The owner went on 4 s later, and the deletion was made.

**Cause.** HTTP checked the token once, when the request came. The other ports end what a revoked token has under way.

**Fix.** No attempt at a change, an append included, is made once its token is revoked.

**Test.** `WithdrawnChangeTest.theTokenIsRevoked`.

**Cost.** A change whose token is revoked while an attempt is on its way ends "unknown".
