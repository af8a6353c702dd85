# A change of retention had no deadline while its leader's disk stalled

**How it showed.** The simulator found it: seed 9400949 left such a request unanswered for 10 s.

**Cause.** The leader flushes its doubt about the record before it asks the registry, and nothing timed the call out meanwhile. When the disk came back, it sent the change, however long ago its caller had given up.

**Fix.** The flush has 1.5 s. After that the call ends as unknown, and the change is never sent (`RetentionProposals.propose`). The deadline covers only the flush, so a slow registry cuts nothing short.

**Test.** `ChangeInDoubtTest.aChangeThatItsLeadersDiskHoldsUpIsAnsweredAndNotSentLater`.

**Cost.** A node whose flushes take over 1.5 s makes no changes of retention. It acknowledges no append in time either.
