# A salvage in the middle of a wave showed expired events

**Found by** an outside test of backups, by a model, at 23fa5ce3.

**How it showed.** A cluster crashed during a wave, the wave's target 0.3 s before the others. After a salvage and a restore that both exited with 0, 52 to 106 of 4,000 streams showed events that had expired.

**Cause.** The salvage had rules of its own. It took the expiry position only from copies of the latest record's epoch, and there is none if only the node that has left knows of the promotion. It took the age clock from the identity, where that is up to ten minutes old.

**Fix.** It uses `RecoveryPlan.expiredBelow`, as a recovery does, and `SetAsideDirectory.clockMillis`, as an inventory does.

**Tests.** `SalvagedExpiryTest`.
