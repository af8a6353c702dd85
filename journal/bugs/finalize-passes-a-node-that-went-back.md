# A cluster was finalized while a node ran the older release

**Found by** an outside test of upgrades.

**How it showed.** A node's start on the new build was logged, but its answer was lost. The operator went back to 70ac8b2b. `cluster versions` still showed the new build, and `cluster finalize` succeeded.

**Cause.** A process takes over the attempt of an earlier one that asked for the same start on its machine, and the registry repeats the boot that it issued. The description of a start left out the build's versions.

**Fix.** It includes them, so another build makes an attempt of its own. Having the registry note the versions on a repeat would have changed how 70ac8b2b's log replays.

**Test.** `AbandonedUpgradeTest`.

**Cost.** After an unanswered start and a change of build, the node has its disk verified as after a reboot.
