# A recovery took a sound copy for a damaged one

**How it showed.** Simulator seed 95 recovered a lost stream with `keep_positions` and kept none of its events, though two sound copies had them all.

**Cause.** The best copy had only a later ballot's mark more than the other. Both reached as far, so the plan took the events from whichever came first. It then ended short of the best log, which it reported as damage.

**Fix.** Of copies that reach as far, the one that ends as the log does is chosen. The simulated operator also picked its heir for another plan than the one that it carried out, which the command never did.

**Test.** `RecoveryPlanTest.aWorseCopyWithTheSameEventsDoesNotMakeASoundBestOneLookDamaged`. The fix costs nothing.
