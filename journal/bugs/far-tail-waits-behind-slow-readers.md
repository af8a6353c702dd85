# A fast tail that was far behind waited for slow readers

**Found by** [an outside test of the memory for tails](slow-readers-silence-one-that-reconnects.md), whose fix left this case.

**How it showed.** Beside 60 slow readers of the same caller, it got one batch for each round of theirs.

**Cause.** Readers were told apart only by whether they kept up, which one that is far behind cannot show.

**Fix.** A reader that takes over 3 s for a batch counts as slow, until it has caught up or has quickly taken 32 MiB. Slow readers have queues of their own, and two fifths of the memory.
Two designs were dropped before they were built. Promoting a reader for one quick batch would promote all, since a socket's buffers take the first few at once. Letting a quick reader keep its room fails when its next batch is larger.

**What cannot be fixed.** Nothing tells a slow reader from a fast one until it has been sent a batch. So a tail that arrives with a crowd of slow ones waits while those ahead of it are tried, once each. `far-tail-waits-after-slow-readers` shows it.

**Found in the fix.** At first that bound always held. An outside test showed a live reader that never caught up after 12 slow seconds, while most of the memory was free. It now holds only for 30 s after another reader has waited, so a fast newcomer may wait for one slow batch (`noReaderWaitsForHavingBeenSlowWhileThereIsRoomForAll`).

**Test.** `TailMemoryTest.aFastReaderThatIsFarBehindPassesReadersThatHaveShownThemselvesSlow`.

**Cost.** While others need the room, about a quarter fewer slow readers are served at once.

**A later try, which was taken back.** New readers were tried from both ends of their queue, and room was kept for readers that had been quick. Unit tests passed, but the real tail got 3, 0 and 0 of its 20 events in 30 s.
A trace showed two reasons. Tails that share a subscription leave it last first, so their order in the queue is not that of their arrival. And the slow readers took several batches each within 3 s, probably into their sockets' buffers. So they counted as quick, and used the room that was kept: untried readers got 4 of 70 turns.
A fix must measure what the reader has acknowledged, and not what its socket has taken.
