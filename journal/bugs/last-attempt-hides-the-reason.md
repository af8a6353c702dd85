# An admin command blamed a node that had answered every time

**Found by** `TokenLeaseTest`, in one whole run of the tests.

**How it showed.** `token revoke --timeout 10` ended with "node-1 did not answer", where it should have named `node confirm-stopped`.

**Cause.** Each attempt was put off after 3 s with that advice. The deadline cut the last one short, and its silence replaced the reason. This is inferred from the message and the code, and a scripted cluster gives the same message.

**Fix.** An attempt that had less than its usual patience keeps the earlier reason.

**Tests.** `OutcomeTest.anAttemptThatTheDeadlineCutsShortDoesNotHideWhyTheRequestWasPutOff`.

**Cost.** None.
