# Adding a field to metadata lifted the stream's limits

**Found by** an outside test of the documented caveats, at 70ac8b2b.

**How it showed.** A stream had a count of 5 from the HTTP API. A gRPC get showed no metadata, and setting one field lifted the count. The other way round, such a set brought back a limit that had been lifted.

**Cause.** A get gave the bytes of the last set, while a set replaces the limits that are in force.

**Fix.** `MetadataRead` lays the limits of the stream's record over the latest revision. A stream without metadata shows them at [a revision that no set can get](conditional-set-puts-an-old-limit-back.md).

Two other designs were given up. Showing them at revision 0 would let a set that expects it overwrite a rival's first set, which also gets 0.
Letting a set keep the limits that it does not name would go on deleting the events of a program that sets `{}` to lift them.

**Tests.** `MetadataTest.aGetShowsTheLimitsInForceAndEveryOtherFieldAsItWasSet`, and a case in `retention.test.js`.

**Cost.** A get asks the registry twice, or three times if the limits differ. Metadata whose limits differ loses its white space.
