# The admin of a prefix could keep the operator from starting a wave

**Found by.** The outside review of `90fe847`.

**How it showed.** A token that was admin of one prefix started 64 waves and paused them. The operator's next wave was refused with "too many waves". One paused wave onto three named nodes likewise had every drain of those nodes refused.

**Cause.** The registry did not know who had started a wave, so all shared one limit.

**Fix.** The node that takes the request writes the token's id into the wave, unless it is an admin of the whole cluster. Each such token may have 16 waves, and all of them 64, apart from the operator's.
They also get only part of the room for waves that have ended. A drain cancels such a wave if it would leave it too few nodes; for the operator's own wave the drain is still refused.

**Tests.** Three cases in `WavesTest`, and `AdminProxyTest.aWaveIsItsCallersWhateverItClaims`.

**Cost.** A prefix's admin has 16 waves where it had 64. Such a wave is eight bytes longer, in the registry and on the wire. Waves from before count as the operator's.
