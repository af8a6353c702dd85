# The registry elected no leader, with all three members up

**Found by.** A tester who ran the saved check of the promises, with seed 630201.

**How it showed.** A suspended member was rejoining. It had stored the entry that added it, and the third member was cut off before it had. The network healed, and no leader was elected until the rejoining member was restarted.

**Cause.** Only the former leader could win, since the third member did not know the newcomer. The newcomer asked for a trial vote twice a second, and Ratis restarts a follower's election timer for every vote that it grants, trial votes included.
The others then lengthened their timeouts, which a joining member does not, and the former leader's timer could never run out.

**Fix.** A member that is asked the same trial vote again, with no leader heard in between, repeats its answer without telling Ratis (`Inbox`). A trial vote binds nobody, so no rule of the model changes.
This covers any candidate that cannot win, whatever its timeouts are.

**Test.** `CatchingUpTest.aCandidateThatAsksForTrialVotesAndNeverWinsKeepsNobodyFromStanding`.

**Cost.** None was measured. Two members may now stand at once a little more often.
