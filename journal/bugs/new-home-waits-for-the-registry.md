# A home with no record of a stream holds its append for three seconds

**What.** Fault-run seed 582267 failed AVAILABILITY five times at 5ccd80d. In the example that the verdict shows, an HTTP append to a settled stream at factor 3 waited at one node until its 1.8 s ran out.
That node's disk had been replaced 22 s earlier, and the whole registry had been killed 0.2 s earlier. An [earlier run](../runs/fault-runs.md#the-first-extended-runs) had one such failure, which was never explained.

**Cause.** A node with a new disk inherits its predecessor's slots and none of its records. An append from a client with no cached route looks to it like the creation of a stream. `PendingLookups` refuses a creation after a second
instead of sending it elsewhere, so that a slow registry does not scatter new streams, and keeps doing so until the registry counts as silent. That takes 3 s.

**Evidence.** In the simulator, move a stream from `a` to `b`, `c` and `d`, wipe and restart `a`, cut the registry off, and append from a new client. The append takes 3,009 ms, both at 5ccd80d and at c503d02.
The other four failures have [another cause](answered-while-closed.md).

**Fix.** The home cannot tell a new stream from one that it has not heard of, but the other nodes can say whether they hold it. After its first second it now answers with a redirect to itself.
The client takes that to mean "ask the others, but do not insist", and a node other than the home creates a stream only for a client that insists. The same append now takes just over a second (`RegistryOffThePathTest`),
and a slow registry still creates every stream once, at its home.

**That was only half of it.** An independent check moved the stream further from its slot. Each node that had no record then waited its own second for the registry, and the append took 2.1 or 3.1 s.
A node now also stops waiting once the registry has answered nothing, heartbeats included, for 1.2 s. All nodes reach that point together, so a client pays for it once.

**Not chosen.** The other nodes could have refused to create a stream while they can hear its home. A client that is cut off from the home alone could then never create one.
