# An expired event showed again after a forced recovery

**Found by** a review of the admitted faults.

**How it showed.** Two nodes of three hid an event as expired while the third was suspended. They were lost, and the stream that was recovered from the third showed the event again.

**Cause.** Only a majority holds the expiry position. A copy that missed it counts the event as younger if its machine has lost time, and as new if its state is damaged. A recovery also ignored the expiry positions of the copies that it did not choose.

| option | why not, or why |
|---|---|
| Delete what the stamps call expired | One wrong clock would delete young events. |
| Refuse reads of recovered events that the time of day calls expired | On a busy stream one always is, so reads from the start would be refused for a whole limit. |
| Refuse only what was due when the recovery was made, as after the upgrade | The record must hold that time. After damage the refusal would last for a whole limit, with every backup and forward gRPC read, and only deleting could end it. |
| Always ask the operator, as `--on-count` does | Every recovery of a replicated stream with an age limit would ask. |
| **Compare the stamps with the copy's own count, before the recovery** | They usually agree within a second, which the command waits out. |

**Fix.** `ExpiryDoubt` finds the events that were due when the run began, or that another copy has as expired, and for how long the chosen copy would still show them. The command waits for up to four minutes. Beyond that nothing tells lost time from a wrong stamp, so it asks with `--on-age`.

**Tests.** `ExpiryDoubtTest`, and `SalvageTest.anEventThatMayHaveExpiredIsRecoveredFromACopyWithoutAgesOnlyAsTheOperatorSays`.

**Cost.** A recovery of a stream with an age limit may wait, or need the new option. It always does for due events if it goes through a node of 70ac8b2b, which cannot ask for the copy's clock. One request is new.

**What remains.** If the copy has lost time and, besides, the command's clock is slow or a fast one stamped the event, nothing that survives says that the event was due.
