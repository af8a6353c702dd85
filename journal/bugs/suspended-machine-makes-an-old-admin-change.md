# A machine that had been suspended paused a wave that had since been resumed

**Found by.** A review of the [fix for deletions](suspended-machine-runs-an-old-delete.md), which listed it as not covered.

**How it showed.** The registry was down, and a node held an HTTP request to pause a wave. Its machine was then suspended with both its clocks. The registry returned, and the wave was paused and resumed through another node.
The machine woke while its caller still seemed to be connected, and paused the wave again.

**Cause.** The node asked its peers for the time as soon as it had read the request. But a change gets its place among the others only with its [ticket](stale-admin-request.md), which could come any time after that.

**Fix.** It now asks once the change has its first ticket, so whatever is done during a later standstill comes after it. It asks again if that ticket is replaced and the registry's clock has gained over a second on its own meanwhile.
To ask for every ticket was rejected: beside a cut one check outlasts a ticket, so no change would ever be made.

**Tests.** `WithdrawnChangeTest.theMachineStandsStillBeforeAnAdminChangeHasItsTicket` and the two cases after it. On real processes the old request is now refused, and the wave goes on.

**Cost.** At a node that cannot reach most of its peers, the first ticket lapses during the check, so the change takes one more round trip to the registry.

**Limit.** After a suspension of under five seconds the ticket is still good. The change is then made late, as any whose outcome is unknown can be, but never after a later one.
