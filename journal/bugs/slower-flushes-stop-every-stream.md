# Flushes of three seconds stopped every replicated stream, and shorter ones failed a few appends

**Found by** the tests of [an earlier fix](slow-disks-stop-every-stream.md), in the simulator.

**How it showed.** Three nodes led nine streams, with 30 appends a second in all and deadlines of 20 s. With flushes of 2.8 or 4 s, none of 3,000 appends was stored. With 1.8 s and a dead node, two ended "unknown", and others took 16 s long after the election.

**Causes.**

- A disk counted as stalled after 3 s at most, and a batch that begins a segment takes two flushes. Each such stall ended all of the node's leaders.
- A candidate gave up after 8 s at most, and an election takes up to six flushes. A peer reported at most a second of waiting, and nothing while it was idle.
- Once an append had timed out uncommitted, its leader wrote no more until that one had committed. A node keeps an attempt for 1.5 s, so on such disks every attempt timed out. Writing resumed for a moment every 3.6 s, and a caller whose retries were in step with that was at another node each time. Those were the two appends.

**Fix.** The limits follow what is measured. A pong tells how long the node's flushes take. A disk has stalled after the time of ten of its usual flushes, and a leader gives up after four times what its quickest majority takes (`AnswerTimes`). It stops writing only if the append that timed out should have committed by then.

**First attempt.** It allowed the time of three flushes. The simulator's new drill (`SlowFlushes`) then failed in 2 of 27 seeds: under large appends one batch took seven, and each such stall aborted the moves.

**A wrong guess.** The false stalls looked like the cause of the two failures. Without them the slowest later append fell from 16.6 to 6.7 s, but the same two appends failed. The trace of one of them showed the third cause.

| flush | slowest append in the second 50 s, before | after |
|---|---|---|
| 1.8 s, one node dead | 16.6 s | 5.0 s |
| 2.8 s | none stored | 6.8 s |
| 4 s | none stored | 8.8 s |
| 8 s | none stored | 12.9 s |

**What remains.** Nothing tells the first two slow flushes from a stall, so an election follows them. At 4 s a flush, the appends of the first seconds therefore miss a deadline of 20 s.

**Test.** `SlowQuorumTest`, in which no case allows a failure any more. This was not run on real disks.

**Cost.** A slow disk that then hangs counts as stalled only after the time of ten flushes, though its streams leave it sooner. Peers tell their flush times only after `cluster finalize`.
