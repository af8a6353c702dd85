# After one slow election, a silent registry member was suspended only after 40 s

**Found by.** A tester who attacked the fix for [endless trial votes](trial-votes-keep-the-winner-from-standing.md), which did not cause it.

**How it showed.** The members had lengthened their timeouts once. For as long as the winner then led, a member that fell silent lost its vote after 40 s instead of 10, and it could have been 160 s. A reboot of another within that time stops the registry.

**Cause.** The ten seconds were multiplied by the leader's slowness, which a leader never lowers.

**Fix.** The time is ten seconds, or the leader's longest election timeout if that is more, which is 16 s at most.

**Test.** `ElectionBackoffTest.oneSlowElectionDoesNotPutOffEverySuspension`.

**Cost.** A member that is starved so badly that it answers nothing for ten seconds is now suspended, and rejoins by itself.
