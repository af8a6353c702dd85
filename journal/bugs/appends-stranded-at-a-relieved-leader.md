# Appends stayed at a starved leader after it had been relieved

**Found by** `StarvedLeaderTest`, when another change shifted the timing of its seed. Before that change it passed for two seeds of twelve.

**How it showed.** Another member had taken a hot stream over, and served new appends in 50 ms. Thousands of earlier ones still took 4 to 8 s.

**Cause.** The client sent a node's queued appends on only once that node had named another leader. But a starved node has seconds of requests to work through before it reads the message that deposes it. The appends that had been sent to it waited for their attempts to time out.

**Fix.** If a stream's appends have had no answer from one node for 0.3 s, and another node stores one of the stream's appends, the client sends them all there (`StrandedAppends`).

**Test.** `StarvedLeaderTest.theAppendsThatHaveQueuedUpForItFollowTheStream`, unchanged. It now passes for eleven of those twelve seeds.

**Cost.** Such an append may be sent twice. It is stored once.
