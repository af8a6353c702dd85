# Two defences against overload outlasted their cause

**Found by** a reading of the fixes for [a crowd](crowd-is-never-read-in-time.md) and for [compressed history](history-expands-in-the-queue.md). Neither was seen on a real node.

**A window of 1 took nine seconds to reach the usual 32**, however idle the loop had become, since it grew warily for a fixed time. It now grows at the full rate whenever the loop has kept nothing waiting for a second (`LoadMonitorTest.theWindowReopensSoonOnceTheLoopHasTimeForItsCrowd`).

**Frames that waited to be expanded outlived their broken link.** They were handed to the node after it had been told of the break, and each broken link could leave one more read behind. They now go with the link (`TransportTest.historyThatWaitsToBeExpandedGoesWithItsBrokenLink`). The peer sends them again, as it does for whatever was lost in the socket.

**Not changed: greetings are served newest first.** An old greeting waits only while new ones come faster than they are let in, and then some must fail in any order. Its client dials again, and is then the newest.
