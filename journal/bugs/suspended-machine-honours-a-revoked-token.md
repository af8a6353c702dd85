# A machine that had been suspended let in a token that was revoked meanwhile

**Found by.** A tester who attacked the fix for [a paused node](paused-node-honours-a-revoked-token.md).

**How it showed.** A token was revoked while a machine was suspended. On waking, its node served a read and stored an append for that token.

**Cause.** The node looked for pauses only by the monotonic clock, which stands still in a suspended machine.

**Fix.** A jump forward of the time of day counts as a pause too.

**Test.** `KnownTokensTest.soDoesOneWhoseMachineWasSuspended`.

**Cost.** After a step forward of its clock, a secured node holds its callers for one round trip to the registry. If the time of day stood still as well, the node honours the token until its next heartbeat is answered, which is half a second of its own running time.
