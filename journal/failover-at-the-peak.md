# A failover at the peak had become slower

**Problem.** Since rows, spaced turns and the bound on elections, a failover had been timed only under a light load. `bench failover --streams 405000 --rate 150000 --seconds 14` showed it slower than the first release's.
The figures are the p99 of each stream's first append, in ms, on a quiet 32-core machine. No operation failed in any run.

| three alternate runs | pause | cut | kill |
|---|---|---|---|
| fc342921, which gives each of these nodes six loops | 827, 889, 934 | 1,090, 893, 946 | 324, 389, 387 |
| ae574b07, which gives them four | 1,040, 1,036, 881 | 1,245, 1,417, 1,245 | 532, 938, 412 |

**Suspects.** A profile of a failover was flat. So each suspect was switched off in one run, while one loop of each node logged its queues at every tick.

| one run each | pause | cut | kill | refusals |
|---|---|---|---|---|
| Unchanged, with a generator whose lag p99 was 5.5 | 975 | 1,114 | 1,098 | 12,128 |
| Six loops | 881 | 1,028 | 635 | 1,112 |
| No bound on elections | 979 | 1,188 | 430 | 1,750 |
| No bound, and six loops | 1,065 | 971 | 506 | 1,082 |
| No bound, and the client serves its oldest call first | 1,020 | 1,065 | 475 | 2,851 |
| No bound, and turns spaced by 0.2 ms at most | 1,090 | 1,122 | 512 | 2,149 |

**The bound looked too low.** With it, the loop won exactly 512 elections every 0.06 to 0.17 s, while up to 1,638 calls queued, and it needed 0.8 s to catch up. Without it, no loop needed over 0.35 s.
The simulator had hinted at that when [the bound was added](bugs/eager-callers-stall-a-failover.md), and it was put down to the simulator.
Appends may now have 4,096 elections at once. Reads and tails keep their 256, so appends still go first. The client's order and the spacing were wrong guesses.

**Alternate runs then showed no gain.** They had `--seconds 11`, and were of a later commit. The machine's host disturbed the first run of each build, and less so the third of the new one.

| bound | pause | cut | kill | first delivery after the pause | failed |
|---|---|---|---|---|---|
| 512, at 45c2165d | 1,458, 1,012, 1,262 | 1,221, 1,098, 1,090 | 1,171, 897, 1,073 | 3,359, 1,450, 1,745 | 100,802, 0, 0 |
| 4,096 | 1,196, 1,012, 1,278 | 1,163, 1,122, 1,212 | 1,036, 922, 979 | 4,260, 1,311, 3,916 | 0, 0, 0 |

The failures were calls that the client refused as overload. The new bound stays, since the last check had begun with it, but only the log above speaks for it. **The loss against fc342921 is not explained.**
Nor is it known why both builds took about a second after these kills. With the shorter phases and the [slower hand-back](bugs/tails-handed-back-at-once.md), the last victim may not have had its streams back. The client's window and the spacing of turns had changed too.

**Part of the wait after a kill is not the election.** In all six logged runs, 0.35 to 0.5 s passed between the victim's last tick and the survivors' first extra request.
Linux frees a killed process's memory before it closes its sockets, which would explain that, but it was not measured.
