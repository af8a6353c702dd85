# Calls stayed on one far node

**Found by** an outside test of the clients.

**How it showed.** Every link of one node in three took a second each way. All HTTP appends to its streams failed, though it had yielded them to the others.

**Cause.** Since [the fix for far clients](far-client-never-reads.md), such a node is no longer suspect. So each call still went to it first, and its redirect came after the deadline.

**Fix.** If a node's round trip is 700 ms or more, and most of the stream's members are not known to be even half as far, a call asks those first. It does so once, and goes to the far node if they name it.
From 8 s after the fault, none of 319 appends failed, where all had.

**What is left.** The client needs three round trips to learn this, and about half of the appends in the first 8 s still failed.

**Tests.** `SlowLinkTest.nearMembersAreAskedBeforeAFarHome` and the case after it.

**Cost.** A call that only the far node can serve takes one more short round trip, and perhaps a question to the registry.

**Found in the fix, and open.** An outside test paused the registry beside a far node with streams at factor 1. Five or six of 50 HTTP appends timed out, against none before, probably because the near nodes ask the registry. The fix was kept, since every replicated append failed without it. The case has no test.
