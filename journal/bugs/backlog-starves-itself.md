# The client's backlog starved itself after a long outage, and held up later calls

**What.** In `hearthline-faults.json`, appends to streams "with no faulted node" took 3 to 23 s. The project's own measurements and the outside review had both seen this, and neither had explained it.
Its developer found the cause by running that workload with a client that logged every step of each slow call. All the slow appends went to a node that had just come back, after a kill or a pause.
The same log showed something worse. For 16 s after the killed node served again, about 1,800 calls a second still ran out of time, while new calls to that node were answered promptly.

**Cause.** There were two, both in the queues in which the Java client holds calls that it must repeat.

- The retry budget is a token bucket that refills slowly with time and quickly with success, and its queue was first in, first out. Once an outage has lasted for a call's deadline, the head of that queue is always a call
  with a few milliseconds left. Every token went to such a call, which expired before a node that had just started could answer it. With no successes the bucket stayed empty, so the head stayed that old.
- A node that has just returned often stumbles: it is silent for 700 ms, or refuses a request. A new call that met this joined the same queue, behind the 45,000 calls that had gathered during the outage.

**Fix.** A call that has waited until its last second gets only the tokens that no other call wants (`RetryBudget`). And calls are marked with the outage in which they first had to wait.
Those of one outage keep their order, and the outages take turns, both for tokens and for room in the node's window. The second fix, below, has replaced that marking.

**Tests.** In `OverloadTest`, `theBacklogOfAnOutageAsLongAsTheDeadlineIsServed` and `aNewCallThatIsRefusedOnceDoesNotWaitForTheBacklogOfAnOutage`. Both fail without the fix.

**What remained.** [The workload's next run](../runs/fault-runs.md) killed a node with three times the traffic, and its slowest append still took 25 s. Two logged runs have since shown why.
Each sent 5,000 appends a second to one node's streams at factor 1, killed it for 30 s, and brought it back on a core that it shared with busy loops.

- With two such loops, the cold node needed five seconds to keep up with new calls. It then served 11,000 to 26,000 old calls a second beside them, oldest first, and was done 14 s after its return.
  A call that was made just before that return is last in line, and waited for 14 s.
- With six, it served less than the new calls alone. The client takes a queue for overload only 30 s after a node's return, so until then new calls queued too, and most old ones ran out of time.

The node was busy throughout, and under 200 attempts a second were wasted. It seemed that another order would only move the wait to other calls, and refusing sooner would fail calls that a node which is warming up goes on to serve. So the first release had the delay as a known issue.

**Cost.** While a backlog is being worked off, a call in its last second is passed over, and so fails where it might just have been served. Later retries take up to half of the room from an older backlog.
No message or format changed.

**Not chosen.** Serving the newest call first would cure both. But it would let the oldest calls expire even when there is time for all, and would reverse the order of a stream's appends.

## The second fix: both ends

It does matter which calls wait. One that has waited for 20 s has missed every target, while one that was made as the node returned can still be prompt. `Backlog` therefore serves the oldest and the newest call in turn.
A turn goes to the oldest call of the chosen stream, so no stream's appends are reversed. This also covers a new call that stumbles once, so the marking of outages is gone.

In `BacklogTest`, 4,000 calls gather in 4 s, and the node then serves about 300 a second. One more call, to another stream, is made half a second before the node starts.

| the old calls go to | the last call waits, oldest first | from both ends | old calls that failed, oldest first | from both ends |
|---|---|---|---|---|
| 1 stream | 12.2 s | 0.24 s | 0 | 0 |
| 40 streams | 12.3 s | 0.52 s | 0 | 0 |
| 1,000 streams | 14.9 s | 0.36 s | 54 | 0 |

Taking the streams in turn would have cured only the first two rows.

**Which call is newest.** A call waits in the retry budget, and then for room in the window. Ordered by arrival in each queue, a new call left the first queue early and was buried in the second by the old calls that followed it.
Ordered by deadline or by age, a call that had failed again kept its place, so the same few calls took every turn. The order is therefore that in which the calls' latest waits began.

**Cost.** The oldest calls get half of the turns, so the calls from the middle of an outage now wait longest: half of the outage, plus the time to work off the backlog.
After an outage of nearly a whole deadline, a node that is slow to catch up lets more of the oldest expire. No order helps a node that serves fewer calls than arrive.
