# A starved registry elected no leader

**What.** After every process had been killed and started again, on two cores of a machine at load 90, two voting members elected
no leader in 70 s. Ratis's election timeouts are fixed, and ours are 0.5 to 1 s. Votes came later than that.

**How found.** By a fault run. It was reproduced by killing the leader of three members, and stopping and continuing the other two with
signals, so that each ran for 50 ms about once a second. All of these were taken on a busy machine:

| version | seconds until a leader served, for each run |
|---|---|
| fixed timeouts | none in 120, none in 120 (6 and 3 elections were won, and lost again) |
| backing off, with the usual 1 s probe for a majority | 49, 103, 62 |
| backing off, with an 8 s probe (chosen) | 45, 41 |

Three more runs are left out: a hang-up signal from the shell ended their members early.

**Fix.** A member that sees a majority running and nothing committed starts Ratis again with timeouts 4, then 16 times as long
(`ElectionBackoff`). Longer timeouts at all times would slow every ordinary failover. The original fault run was not repeated at that load.

**Lesson.** The check for slowness had a short timeout of its own, and failed for the very reason it was there to find.
