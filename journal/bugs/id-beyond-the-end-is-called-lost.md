# An id that a set gave was called lost

**Found by** an outside test of the connectors, at 70ac8b2b.

**How it showed.** A set followed a stream of five events from position 8, and opened with the id 7. A set that resumed after 7 was told "lost". A gRPC subscription from beyond the end likewise "caught up" at a revision that did not exist.

**Cause.** Every id was taken for that of an event which the reader had been given, so a shorter stream had to have lost some.

**Fix.** A shared tail now opens with the start from which another could take its place. Beyond the end its id is `+7`, which resumes as `from` does, and gRPC names no revision.
Leaving the id out would have made a standard parser repeat the id of another stream's message. A form that is no number would have made a node of 70ac8b2b turn down the whole set during an upgrade.

**Tests.** `ManyStreamsTest.aTailThatStartsBeyondTheEndIsResumedFromTheIdOfItsOpening`, and a case in `streams.test.js`.

**Cost.** One more form of id, and an overload of `SubscriptionListener.onOpen`.
