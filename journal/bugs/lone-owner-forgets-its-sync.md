# A lone owner could forget what it had synced

**What.** At factor 1, A syncs x to B, which takes it as committed. A comes back with a disk from before the plan. Losing x is the
known limit. But A then acknowledges y at the same position, learns of the plan, and goes on with it. Either B's stale log outranks
A's in the joint election, or B keeps x below its commit point, which nobody checks. Both lose y, acknowledged *after* the rollback.

**How found.** By reasoning, while writing the model, which then confirmed it and refuted two fixes.

| fix | the model's answer |
|---|---|
| Adopt only the logs of the old quorum. | Worse. After a promotion a former member rolls back, starts a joint ballot with its shorter log, and the new owner cuts a committed event (`IGNORES_SYNC_LOGS`). |
| Adopt a sync node's log only if it ends in a joint ballot of this epoch. | Fails after an abort that A has not heard of: A shares no record with B, so it never compares, and later adopts its own forgotten ballot. |
| Abort when a sync node has the best log. | Held for elections, but does nothing about B's commit point, which the model did not yet check. |
| A lone owner goes on only with a plan that it made in this boot. | Holds. |
| Sync only once the registry has witnessed the plan on the leader's disk, and a lone owner aborts a plan that it finds there. | Holds, and each half is needed (`PLAN_UNWITNESSED`, `RESUMES_OLD_PLAN`). |

**Fix.** The last (`Move`), since it does not need to know who made a plan. It relies on a sync node dropping whatever it kept from an
earlier plan (`Replicas.learn`; `SYNC_NODE_KEEPS_COPY`). The design had asked for the witness only before going joint, which is too late.

**What it taught.** The first two fixes were passed on before they had been checked, and both looked obvious. And an accepted loss
still needs a boundary: the model forgives what a quorum of one forgets, and nothing that it commits afterwards.
