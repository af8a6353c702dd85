# One oversized admin request unseated every registry leader in turn

**What it was.** A wave with a prefix of 4.3 MB passed the node. The registry did check the prefix, but in the state machine, after the log. Ratis takes entries of 4 MiB, and a leader
that is given a larger one steps down. The sender then took the request to the next leader. A check from outside found it.

**The fix.** `RequestLimits` holds every limit that needs no state. The registry's port checks it before proposing. The client and a node's native port check it too, so that
the caller gets its sentence at once, and megabytes never share a connection with heartbeats. Raising Ratis's limit would only have moved the fault.

**The same fault with valid requests.** The proposer counted requests and not bytes, so 1,024 tokens of 8 KiB each made one entry of 8 MiB. A request now weighs its size in KiB, which bounds
both an entry and the queue. Record changes are not measured, since they are the hot path and the limits keep each under 1 KiB.

**What else could grow.** Ended waves were forgotten at five a second, and drains could be started and cancelled faster than that. And an admin of one prefix could take all 64 places
for waves, and so keep an operator from draining a node. [limits.md](../../docs/reference/limits.md#in-the-registry) lists the bounds.
