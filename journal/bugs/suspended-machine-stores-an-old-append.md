# A machine that had been suspended stored an append beside its retry

**Found by** a review of the faults that the manual admits. It was reproduced only in a unit test.

**How it showed.** A node's machine is suspended with an HTTP or gRPC append in its memory or its socket. The caller retries through another node. Over four minutes later the machine wakes, and passes the append to a leader that has forgotten its ids.

**Cause.** Only [other changes](suspended-machine-runs-an-old-delete.md) asked the peers about a standstill, since that takes a round trip.

**Fix.** An append asks too, but only if the time of day has leapt over 30 s ahead of the monotonic clock since about when it came. Refusing it for the leap alone would let a step of a clock refuse appends.

**Test.** `WithdrawnChangeTest.anAppendIsCheckedOnlyAfterALeapOfTheTimeOfDay`.

**Cost.** Each attempt reads two clocks. For two seconds after such a step, appends through that node take a round trip more.

**What remains.** A machine whose time of day stood still as well sees nothing. Only a round trip before every append could show that.
