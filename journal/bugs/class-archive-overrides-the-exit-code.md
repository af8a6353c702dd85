# A stored append exited with 1 on a full disk

**Found by** an outside test of the operator's tools. 70ac8b2b does not have it.

**How it showed.** With under 6 MB free on the disk of the command's installation, `append` stored its event and exited with 1, which means "no effect". Three retries stored it three times. `read --json` ended with two lines that were not JSON.

**Cause.** The launcher had the JVM save its classes at exit, [to start sooner](../warming-up.md#classes). A dump that fails replaces the program's exit code.

**Fix.** The archive is gone. Making it in a separate JVM would have kept the speed, but needs a training run against a cluster.

**Test.** `InstallationTest` requires that a command writes nothing beside its jars.

**Cost.** `append` and `read` start as slowly as in 70ac8b2b. When the archive was added, that was 1.27 s of processor against 0.84 s.
