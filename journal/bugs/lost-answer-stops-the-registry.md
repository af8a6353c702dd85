# One lost answer could keep a new registry leader from ever serving

**What.** `AdministrationTest` killed the registry's leader on a crowded machine. A follower logged that it stood for election. For the 270 s until the test ended no member led, and neither survivor logged another line.

**How found.** By repeating the newest tests of real processes at a load of about 150 on twelve cores. It showed once.

**Cause.** The silence narrows it down. A member that knows no leader complains within seconds, so both knew one, and that leader never committed its first entry.
A leader counts a follower's entries only from the answer to a batch, because the answer to a heartbeat does not say what is on disk. After any failure it forgets what it counted, and sends heartbeats until it has found the end of the follower's log.
If the batch had arrived and only its answer was lost, that end is the leader's own, so no batch follows and nothing is counted. The next command usually mends this. But a new leader takes no command until its first entry is committed, and with the third member dead it needs this follower for that.
The heartbeats keep both from a new election. Release 0.3.0 has the same code.

**Fix.** A leader sends its last entry again while that is uncommitted and a follower that has it has not answered for it.

A leader that does not serve 20 s after its election now also logs how far its log and each follower have come.

**Test.** `LostAnswersTest` loses the first answer for every entry. It hangs without the fix.

**Not proven.** The logs of the failed run do not show that an answer was lost. A member whose log writer had stopped would have looked the same. No answer was lost in 75 stops of the leader in one process, nor in 152 pauses of a real one whose followers were paused at random too.

**A hang may remain.** With this fix and [the next](deposed-registry-leader-halts.md), the loop founded 17 more registries, at a load of about 200. Fourteen passed, and two lost a member to the loop's own SIGHUP.
In one, both survivors lived and neither led within 50 s of the leader's pause. One of them had logged an error or the new warning. We deleted those logs by mistake before reading them, so the cause is not known, and may have been that SIGHUP or the load.
To look again, found a registry of three processes, each in a session of its own. Pause them at random for up to 2.5 s meanwhile. Then pause the leader, pause its followers at random for up to 1.3 s, and wait for `streamlift_registry_leader`.

**Lesson.** Traffic hides a missing retry. Look at the moments in which the protocol itself allows none.
