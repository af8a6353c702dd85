# A node whose link dropped large packets kept leading

**Found by** the `lossy_node` episode of the check of the promises. [The fix for lost packets](leader-that-loses-packets.md) had left it open.

**How it showed.** Appends to replicated streams waited for up to 10 s, or ended "unknown", though two members were sound.

**Cause.** A connection over such a link works until its first large message. Pings and acknowledgements are small, so the peers took the node for sound and sent clients to it. Each new connection looked sound again.

**Fix.** About one ping a second is padded to 1,600 bytes, and so is every ping to a peer that is down. The link then hangs within a second, and counts as cut until large packets pass.

**Test.** `LossyNodeTest.aNodeThatPassesOnlySmallPacketsLeadsNothingUntilItIsMended`, for each direction. The episode was not played again. With real processes and one writer over HTTP, no append took a second, with or without the fix.

**Cost.** Each loop sends about 2 KB a second more to each peer that it watches. The padding is a new part of a peer's frame, so the fix waits for `cluster finalize`. A cluster whose links all drop large packets now replicates nothing, where it used to hang at each large message.

**What is left.** A link that passes 1,600 bytes and drops only larger jumbo frames is not noticed.

Two ways to notice it were tried with `SlowRequestIssues`. Padding only the pings to a peer that is down to 9,300 bytes costs a healthy cluster nothing, but the test still failed. Padding every large ping so passed it, at six times the cost above.
That was not kept. A cluster whose paths all drop only the largest jumbo frames serves small events today, and would replicate nothing after the upgrade.
