# An expired event can show again after a forced recovery

**Found by** a review of the admitted faults. It is open, and `ExpiryIssues.afterARecoveryFromACopyThatMissedItsExpiry` shows it.

**Cause.** Only a majority holds the expiry position. A copy that missed it, on a machine that has lost time, counts the event as younger than its leader did.

None of these fixes has been built.

| option | why not |
|---|---|
| Delete what the stamps call expired | One slow clock would delete young events. |
| Refuse reads of recovered events that the time of day calls expired | On a busy stream one always is, so reads from the start would be refused for a whole limit. |
| Ask the operator, as `--on-count` does | Every recovery of a replicated stream with an age limit would ask, and the only other answer deletes all its events. |
| Refuse only what was due when the recovery was made, as after the upgrade | This should work. The record must hold that time, and the first release's client takes any change of a recovery for a new one. |
