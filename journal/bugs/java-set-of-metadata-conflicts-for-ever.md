# The Java client's conditional set of metadata met a conflict for ever

**Found by** an outside test of the clients in an upgraded cluster. 70ac8b2b does not have the bug.

**How it showed.** Before `cluster finalize`, a wave moved a stream that had metadata. From then on every get and conditional set with other limits met a conflict, with no other writer.

**Cause.** [An earlier fix](conditional-set-puts-an-old-limit-back.md) took any epoch since the last set for a change of limits, and asked for the interim revision. Only gRPC's get shows that.

**Fix.** That part is undone. A caller is held only to the revisions that its own get shows, which for the Java client are the stored ones.

Telling a move from a change of limits would not have been enough. After a real change the get still gives the same revision, so a stale set and a fresh one are the same request.

**Test.** `MetadataTest.theJavaClientMayExpectWhatItsGetGaveAfterAMove`. It replaces the case that asked for the conflict.

**Cost.** Until `cluster finalize`, the Java client's set replaces a limit that changed after its get, as in 70ac8b2b.
