# Tails resumed seconds after their streams did

**Found by** the promise check, which saw an event reach its tail 5.6 s after appends had succeeded again. On real processes it passed 3 s in one restart of 20.

**How it showed.** A scenario in the simulator had it in 3 of 30 seeds, at 4.0, 5.7 and 6.5 s. The trace of the last showed four pauses of almost 2 s in a row, each after a redirect between members that were electing a leader.

**Cause.** After 16 setbacks a tail paused for 1 to 2 s after every attempt, whatever the answer. A node's return ends such a pause, but the leader is then still to be found, and that can take several redirects. The suspected wait in `IdleTails` had no part in it.

**Fix.** The long pause applies only while the client sees no majority of the stream's nodes, after a refusal, or after a node has opened the tail and ended it at once. Otherwise a tail pauses as any request does, for at most 250 ms, and the retry budgets still bound all attempts together.

The first fix shortened the pause only after a redirect. One seed still took 1.9 s, because its attempt had been withdrawn with no answer.

**Test.** `TailsAfterOutageTest`, with the promise check's limit of 3 s. Its first draft asked for 1 s, which 7 of 45 seeds still miss. The worst of those takes 2.2 s. In the two that were traced, the client had yet to reach the node that had returned.

**The last second.** Of 90 seeds, 13 still took a second or more, and the worst 2.2 s. What a client sends to a machine that is off is repeated only after seconds, so it now dials anew when a peer names that node as a leader. That left 5. The long pause is now 0.6 s and not 2, since nothing may tell the client that a stream serves again. The test's limit is now 1 s.

**Cost.** While a majority is up and elects nobody, as when it waits for a vouch, a tail asks as often as a request does.
