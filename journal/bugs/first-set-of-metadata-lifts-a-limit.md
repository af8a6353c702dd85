# A first set of metadata lifted a limit that its caller had not seen

**Found by** an outside test of [the fix for later sets](conditional-set-puts-an-old-limit-back.md), as a lead. It is fixed for gRPC, and open for the Java client.

**How it showed.** A get found no metadata, and another API then set a limit. A set that expected "no stream" was accepted, and lifted it.

**Cause.** Such a set was always accepted, so that it could replace a default.

**Fix.** From the third cluster version, the registry keeps a receipt when a stream with no metadata gets limits, other than from a default at its creation. A gRPC set that expects "no stream" and would change them then meets a conflict, which names the revision that a get shows.
A restored stream with limits gets the receipt too, since a backup does not say where they came from.

A get leaves no trace, so the stale set cannot be told from one that is meant to replace such a limit unseen. Any fix refuses both, though 70ac8b2b accepts the second.
Judging by the epoch was rejected, since a move raises that too. So was comparing with the prefix's default, which may have changed.

**What is left.** The Java client's get finds nothing there, so the same rule would [refuse it for ever](java-set-of-metadata-conflicts-for-ever.md). Two ways around that were worked out and not built.
Its get could show the interim revision, but it is documented to be empty until a set, and would differ after a restore. The registry could store a real revision, but after a rollout every backup would then fetch, and every restore set, the metadata of millions of streams one by one.
`first-metadata-set-lifts-a-new-limit` shows it.

**Tests.** `MetadataTest.aSetThatExpectsNoMetadataLiftsNoLimitThatWasSetSinceItsGet` with the three cases after it, two in `StreamMetadataTest`, and one in `retention.test.js`.

**Cost.** One more small row on the registry's disk for each such stream, and one more read for its first set. A program that replaces such limits must expect the revision of a get, or none.
