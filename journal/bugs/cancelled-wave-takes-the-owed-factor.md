# A cancelled wave left streams at two replicas, or kept repair from them

Found by an outside test of the core, by a model, in two scripts.

**How it showed.** A wave from factor 3 to 1 was paused when the power failed. After the vouch the streams had dropped a member, and the wave was cancelled. They stayed at factor 2 for good, in a cluster that called itself healthy.
In the second script the streams did stay owed their third replica, but repair never gave it, for as long as an older wave over other streams was open.

**The cause.** Both came from letting a wave speak for a stream that it had not moved. `Waves.withOwedFactor` wrote an open wave's factor over the owed one, and a cancellation had nothing to put back. `Waves.overrules` refused every plan whose factor was not the last wave's, even repair's, and even if that wave was cancelled.

**The fix.** From cluster version 5, a wave's factor replaces the owed one only when the stream has that factor, or the wave has ended by itself and so cannot be cancelled. A plan that grows a stream towards what it is owed is never overruled.
The same mistake had repair grow a stream to a paused wave's factor, with no cap. It now grows it to the old factor, and the wave does the rest.
While reading this we saw that a stream at two replicas that was owed five got none while only four nodes were up. It now gets a third at once.

**The cost.** A stream that is degraded during a wave to a lower factor is first copied by repair, and then shrunk by the wave.

**Tests.** `OwedFactorTest`, `OwedFactorScenarioTest`, and the model `owed.pml`, which fails with either old rule.
