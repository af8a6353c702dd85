# Two builds with different messages both called their protocol version 6

**Found by.** A tester who attacked the operator's tools.

**How it showed.** A newer command line said "not done" of a deletion that it had just made on an older cluster. A newer node was admitted to such a cluster, and then never started.

**Cause.** Several fixes changed messages, and none raised the version, so the two builds took each other for their own kind.

**Fix.** The version is 7, and the registry's directory has format 5. Neither of those builds is talked to, and their registry directories are refused untouched. Nothing checks by itself that a change of a message raises the version.

**Test.** `FramesTest.versionSixIsRefused`.

**Cost.** A cluster of an earlier build cannot be upgraded in place.
