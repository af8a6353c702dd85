# A restarted registry member never got back in

**What.** Members used to rejoin under a new Raft id at every restart. Two things were seen. A member was told for good that "a change of the registry's
members is under way". Or it was added and logged that it votes, but its log stopped short of its own addition, and it heard nothing more.

**How found.** Fault runs at 52950a3 and b37f489, seeds 21, 22 and 24, some minutes in. The first guess was a connection reused between the
old id and the new, and a watchdog was added for the second symptom. Both were wrong. Under load the first snapshot is made after about four minutes. Restarting members in a loop
in one process, five of five runs with a snapshot every 40 commands got stuck, after 6 to 136 restarts; two with the usual 16,384 did not in 300 each.

**Cause.** Three faults of Ratis 3.3.0, in a row.

1. A leader sends its snapshot to every joining member, whatever that has already. If the member's log goes *beyond* the snapshot, it keeps those entries in its
   cache but moves its log writer back. Its next write fails ("lastWrittenIndex == 336, entry == 338"), and Ratis closes itself. This is in the logs of the loop.
2. The leader gives up on a joining member only when its event queue has been idle for a second. Ours commits ticks, so it never is. A member that closed or died
   while joining therefore blocked every later change, its own next attempt included. `RejoiningTest` shows this at once on the old code.
3. If the leader's thread for a joining member ends with an exception, it is not replaced, and with nobody left to wait for the member is then declared caught up.
   That would give exactly the second symptom. It was found by reading, and **was not reproduced**: 150 cold starts in the loop did not show it.

**Fix.** The leader's thread is now ours (`FollowerAppender`). It sends a snapshot only to a member whose log it cannot continue, survives every exception, and makes Ratis look at
a joining member that has gone silent. A restart [no longer changes the membership at all](../registry-restarts.md). The watchdog is gone.

**Lessons.** A loop that does one thing found in a minute what the runs of
mixed faults had only shown. And "one path for every case, so that the rare case runs at every restart" also means that every restart runs the library's rarest code.
