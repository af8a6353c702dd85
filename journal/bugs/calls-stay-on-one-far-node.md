# Calls stayed on one far node

**Found by** an outside test of the clients.

**How it showed.** Every link of one node in three took a second each way. All HTTP appends to its streams failed, though it had yielded them to the others.

**Cause.** Since [the fix for far clients](far-client-never-reads.md), such a node is no longer suspect. So each call still went to it first, and its redirect came after the deadline.

**Fix.** If a node's round trip is 700 ms or more, and most of the stream's members are not known to be even half as far, a call asks those first. It does so once, and goes to the far node if they name it.
From 8 s after the fault, none of 319 appends failed, where all had.

**What is left.** The client needs three round trips to learn this, and about half of the appends in the first 8 s still failed.

**Tests.** `SlowLinkTest.nearMembersAreAskedBeforeAFarHome` and the case after it.

**Cost.** A call that only the far node can serve takes one more short round trip, and perhaps a question to the registry.
