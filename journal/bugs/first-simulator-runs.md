# What the first 10,000 seeds found in the core

Seed numbers are left out: they change meaning with every change to the code.

| what went wrong | how it showed | what it taught |
|---|---|---|
| A node with a stale record whose members were retired answered "lost" when the registry did not reply. The stream had moved and was healthy. | 2 seeds in 3,000: a valid request answered `LOST`. | A wrong answer, not a slow one. "Lost", like "does not exist", needs a linearizable read. |
| A leader whose clock was far ahead had forgotten a writer's ids, and told its retry that it had lost the position which it in fact held. | 7 seeds in 10,000, all with wild clocks. | P6 may depend on clocks, but P3 may not. Before reporting a conflict, the leader now looks at the event in that position. |
| A time that had never been set was 0, and the monotonic clock was negative, so a member that was behind was never probed. | 6 seeds in 3,000: replicas never converged, moves never ended. | `nanoTime` has no origin. The simulator is right to start it anywhere. |
| A late acknowledgement finished a copy that a mismatch had just restarted. The backlog was only ever cleared on sending, so the move never went joint. | 1 seed in 10,000. | State that says "work remains" must be cleared wherever the work can end. |
| A leader that was doubted after its term had gone quiet never began the round that would prove it. | 1 seed in 10,000. | Check conditions on the tick, not only on the event that usually changes them. |
| A conflict that had waited among the appends joined the reads behind younger calls, and only the head of that queue was checked for its deadline. | 1 seed in 10,000: no answer in 2 s (P4). | A queue is in arrival order only if nothing is ever moved into it. |
| One busy stream's recent ids outgrew a tiny memory budget, and subscriptions were refused until they expired. | 1 seed in 3,000 (P7). | Admission must count only what the admitted thing pins. |
| Any broken connection to a sync node aborted the move, and the next plan copied everything again: 14.6 MB for an 8 MB stream. | The scenario for nats-server 4695. | Nobody waits for a sync node, so there is no hurry to give up on it. |
| The fix for the second row took a copy that had just been dropped for a damaged one, and answered "lost". | 2 seeds in the next 15,000. | It had repeated the read path instead of calling it. There is now one. |
| At factor 4 a member that was behind canvassed for ever: two voters named the old leader, which was alive but had evicted the stream and said so. | 1 seed in 20,000. | A node's own word that it does not lead outranks hearsay that it does. |
| The only replica that knew some events to be committed had damaged them. The others held them, but would not vouch for them, and no election could finish without reading them. | 1 seed in 6,000, once faults were aimed. | A request to mend now carries the commit point. |
