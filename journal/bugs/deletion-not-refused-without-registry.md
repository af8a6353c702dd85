# A conditional deletion was not refused while the registry was down

**What.** With the registry paused for ten seconds, a conditional deletion ended "unknown" instead of "refused", and took effect if the registry came back just after.

**Cause.** The leader waited for a lookup before it refused, and the client retries refusals, so an attempt was nearly always waiting when the deadline came. That attempt went ahead whenever the lookup was answered.

**Fix.** The leader refuses at once if the registry has answered nothing for 1.2 s, and does not close the stream for an attempt that has run out of time.

**Test.** `ChangeInDoubtTest.aChangeThatWouldHoldAppendsIsRefusedWhileTheRegistryIsSilent`.

**Cost.** Such changes are refused, and retried, for up to one heartbeat after the registry is back. A call whose deadline falls within an attempt's round trip still ends "unknown".
