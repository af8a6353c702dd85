# A relayed node passed for one of the previous release

**Found by** an outside test of partial cuts. No release had it.

**How it showed.** With one link cut, gRPC subscribers skipped revisions of metadata, and a restore exited with 0 though half of its streams had the wrong cut.

**Cause.** A link noted its node's release only from a direct greeting. Without one it took the node for 70ac8b2b, and used the stand-ins for what that cannot answer.

**Fix.** The connection keeps the release from its own greeting, whichever way it was made.

**Test.** `RelayTest.aNodeThatWasNeverReachedDirectlyIsKnownByItsRelease`.

**Cost.** None.
