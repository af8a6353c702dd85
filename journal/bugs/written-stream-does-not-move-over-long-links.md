# A stream that was being written did not move over long links

**Found by** a search in the simulator for time limits that throw progress away.

**How it showed.** With round trips of 560 ms, a move was aborted 14 times in two minutes and never ended. One far node was enough, and so were targets with flushes of 0.6 s.

**Causes.** A joint ballot was aborted once a client had waited 300 or 600 ms, however long an answer takes. And the commit point was held still only from 100 to 300 ms into the ballot, by when the mark had not even committed, so the farthest member never caught up.

**Fix.** The time that the old quorum's majority takes no longer counts against the move, since an abort costs as much again. A slow target is still passed over. If the registry chooses it again, or a long copy would be thrown away, it is given the time that its answers take. The hold is counted from its own start, and lasts as long.

**Not chosen.** Giving every slow target that time at once would move streams onto it while better nodes stand idle.

**What remains.** A target may add at most 1.4 s to an append. With round trips of 1.3 s the stream moved, and with 1.8 s it did not. Going on would keep appends waiting beyond P4's two seconds, so the stream stays where it is served promptly, and `stream info` says why.

**Test.** `SlowMoveTest`.

**Cost.** Where all targets are slow, a move is aborted three times before it succeeds, which took 8 to 27 s.
