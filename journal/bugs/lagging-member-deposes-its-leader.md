# A member that was far behind deposed its leader ten times a second

**Found by** [the run at full size](../full-size-of-0.5.0.md#bugs-that-it-showed), and traced in its metrics.

**How it showed.** When a zone came back, the appends of one hot stream took up to 15.5 s.

**The first guess was wrong.** The node that had just started did win the stream in the end, but it had the ids by then. The harm was done in the seven seconds before. In those it counted ten yielded elections a second, and the old leader counted 3,400 repeated appends a second.

**Cause.** There were two.

1. The stream's leader was demoted, so clients asked the returned member first. A node is fit two seconds after its start, and this one had 44 s of the stream yet to copy. The pre-vote did not ask how far a candidate's log goes, so the third member granted it. The election deposed the leader, found that the candidate was far behind, and gave the stream back. The next append began that again. Each round redirected the appends that were in flight, and restarted the copy. After four redirects an append waits for its client's retry budget, so 22,000 piled up, stored and not acknowledged.
2. When the member had at last caught up, those retries came in no order. Each is confirmed by reading the ids of its chunk, and a leader kept only the last 32 chunks. So it served about 3,000 a second for nine seconds, with the new appends behind them.

**Fix.** A pre-vote says where the candidate's log ends. A member denies one that would only yield, for as long as it hears the leader. That also covers a candidate whose disk is full. A leader keeps up to 131,072 ids of the chunks that it has read, while it has memory to spare.

| Option for the first cause | Verdict |
|---|---|
| A hot stream changes hands only with its leader's consent | A starved leader in mid-move gives none, and [must be relieved](../starved-leaders.md). |
| The candidate remembers the last commit point that it was sent | It needs no new message, but the replica may be evicted between two pieces. |
| **The pre-vote carries the end of the log, as in Raft** | It keeps no state. Taken. |

A slow node that refuses requests can also pass a stream to a member that is far behind. We wrote a rule against that and took it out again, since in the simulator that member gave the stream back at most once either way.

**Measured.** Six nodes shared four busy cores. A stream took 3,000 appends a second, its preferred leader was away for 50 s, and the other two members were stopped for a quarter of the time. Each build ran once. The load lagged by at most 17 ms, and stolen time was not recorded.

| after the return | before | after |
|---|---|---|
| Elections yielded | 278 | 0 |
| Appends over 2 s | 23,510 | 0 |
| The slowest append, ms | 18,977 | 336 |

The run at full size has not been repeated.

**Test.** `LaggingCandidateTest` and `PiledUpRetriesTest`. In the second, 464 of 8,000 retries had been answered after two seconds, and now all have.

**Cost.** A new form of the pre-vote, from cluster version 5 on. Up to 2.2 MB for a stream whose retries have piled up. No rule of safety changed, since a pre-vote is only advice.
