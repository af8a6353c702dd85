# A promotion raced the abort of a move to a slow disk

`SlowTargetTest` moves a stream that is being written from one node to two, of which the new one takes 1.5 s to flush. The move must be given up, since every
append would then wait for up to two such flushes. The test failed when an unrelated change shifted the wave's timing. On other seeds it had always failed:
in 6 of 40 an append took 3.3 s.

Until the target's flush time has been learnt, a move lets a client wait for 1.4 s. That limit was checked only at ticks, and the target's answer came within
100 ms of it. Whichever came first decided whether the move was aborted or promoted.

The limit is now also checked when an answer comes. Only this outer limit is: an ordinary move that is ready a little after its 300 ms is better finished
than aborted. The test now runs 40 seeds.
