# A recovery chose a damaged survivor over a sound copy

**Found by.** The outside review of `90fe847`.

**How it showed.** A running node's copy had a flipped bit that nobody had met. It was chosen over an intact directory, or over a second survivor, which then dropped its copy. The stream could not be read, and was no longer lost.

**Cause.** A running node's copy was ranked by its end alone, and won ties.

**Fix.** The command reads every survivor's copy in full with a new request, `ReadCopy`, and plans with it as with a directory. A survivor goes on in place only if it can read all that is kept.

**Tests.** `RecoveryDropsTest`, `SalvageTest.aDirectoryThatIsIntactIsPreferredToADamagedSurvivor` and `aDamagedSurvivorCanKeepWhatFollowsItsHole`.

**Cost.** A new request and its answer on the wire. A recovery, also one that only shows its plan, reads all surviving copies over the network.
