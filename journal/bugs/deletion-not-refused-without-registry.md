# A conditional deletion was not refused while the registry was down

**Found by.** The outside review of `90fe847`.

**What.** With the registry paused for ten seconds, a conditional deletion ended "unknown" instead of "refused", and took effect if the registry came back just after.

**Cause.** The leader waited for a lookup before it refused, and the client retries refusals, so an attempt was nearly always waiting when the deadline came. That attempt went ahead whenever the lookup was answered.

**Fix.** The leader refuses at once if the registry has answered nothing for 1.2 s, and does not close the stream for an attempt that has run out of time.

**Test.** `ChangeInDoubtTest.aChangeThatWouldHoldAppendsIsRefusedWhileTheRegistryIsSilent`.

**Cost.** Such changes are refused, and retried, for up to one heartbeat after the registry is back.

**A second way.** One call in eight still ended "unknown". After many refusals the client asks other nodes, which wait a tenth of a second for the registry, and the deadline often fell in that wait.
A change of retention that has been refused now begins no attempt in its last 300 ms, and so ends that much sooner. Test: `RefusedDeletionTest`.
