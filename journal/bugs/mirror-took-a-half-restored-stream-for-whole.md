# The mirror took a half-restored stream for a whole one

**Found by** a review of the code, by a model.

**How it showed.** A restore was killed at 105 of 2,000 events. `mirror status` and `mirror promote` named nothing, and the copy took an append at 105.

**Cause.** `StreamMirror` never asked for the stream's mode.

**Fix.** It switches over the mode, and names such a stream as behind until its restore ends.

**Test.** `MirrorLagTest.aStreamThatIsHalfRestoredAtTheSourceIsNamed`.

**Cost.** The lag grows during a restore at the source.
