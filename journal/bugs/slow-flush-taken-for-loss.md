# A slow flush passed for a lost entry

**Symptom.** `saturate.json`, on a 32-core machine whose host was crowded, served 260,000 to 300,000 appends a second for five seconds, at 35 µs each. It then fell to between 130,000 and 180,000, at 60 to 75 µs, and stayed there.
The count of replicas folded went from 0.01 for an append to 0.65, and the share that rows led from 0.6 to 0.3.

**Cause.** An entry counted as lost once a later ping had been answered. But a pong needs no flush, and an entry's answer does. So when the journal fell 150 ms behind, every open row was unfolded into a leader, which probed its followers, which unfolded too.
That doubled the cost of an append just when the node had least to spare. The journal had fallen behind because it waited for new segments.

**Fix.** A pong says how long the peer's oldest batch and oldest load have waited. Only what was sent twice that long before the ping counts as lost. The figure is capped at a second, so that a read that hangs cannot stop all resending.
A row whose appends are all answered now waits 3 s for its last follower, and not 0.8. Clients are refused at one and a half times the sealer's limit, well before followers drop entries at twice.

*Judging loss by the order of answers*, as TCP does, needs no new field. It fails when a peer has another number of loops, or loads a replica, and says nothing of the last entry.

**Measured.** `RowsTest` has the case. With three disks held to 25 MiB/s and 18,000 appends outstanding, leaders took up 0.18 and 0.21 rows for an append before, and 0.06 after. The cost was 51 and 54 µs before, and 45 and 53 after.
That trial stalled the disks for over a second too, and so had peers taken for dead. An append that is redirected or refused for that reason still unfolds its row.
