# The client's backlog starved itself after a long outage, and held up later calls

**What.** In `hearthline-faults.json`, appends to streams "with no faulted node" took 3 to 23 s. The project's own measurements and the outside review had both seen this, and neither had explained it.
Its developer found the cause by running that workload with a client that logged every step of each slow call. All the slow appends went to a node that had just come back, after a kill or a pause.
The same log showed something worse. For 16 s after the killed node served again, about 1,800 calls a second still ran out of time, while new calls to that node were answered promptly.

**Cause.** There were two, both in the queues in which the Java client holds calls that it must repeat.

- The retry budget is a token bucket that refills slowly with time and quickly with success, and its queue was first in, first out. Once an outage has lasted for a call's deadline, the head of that queue is always a call
  with a few milliseconds left. Every token went to such a call, which expired before a node that had just started could answer it. With no successes the bucket stayed empty, so the head stayed that old.
- A node that has just returned often stumbles: it is silent for 700 ms, or refuses a request. A new call that met this joined the same queue, behind the 45,000 calls that had gathered during the outage.

**Fix.** A call that has waited until its last second gets only the tokens that no other call wants (`Ration`). And calls are marked with the outage in which they first had to wait.
Those of one outage keep their order, and the outages take turns, both for tokens and for room in the node's window (`Backlogs`).

**Tests.** In `OverloadTest`, `theBacklogOfAnOutageAsLongAsTheDeadlineIsServed` and `aNewCallThatIsRefusedOnceDoesNotWaitForTheBacklogOfAnOutage`. Both fail without the fix.

**What remains.** [The workload's next run](../../docs/results/fault-runs.md) killed a node with three times the traffic, and its slowest append still took 25 s. That run was not logged, so its cause is not known, and the delay stays a known issue.
A call that is made before the client has found the node again still belongs to the outage's backlog, which gets a quarter of the node's window.
In a short, logged run that killed the owner of a hot stream, the backlog began to drain 5 s after the node's return, against 16 s before the fix, and was gone after 15 s. Calls went on expiring until then.
An earlier short run had killed a node with no streams, and showed nothing.

**Cost.** While a backlog is being worked off, a call in its last second is passed over, and so fails where it might just have been served. Later retries take up to half of the room from an older backlog.
No message or format changed.

**Not chosen.** Serving the newest call first would cure both. But it would let the oldest calls expire even when there is time for all, and would reverse the order of a stream's appends.
