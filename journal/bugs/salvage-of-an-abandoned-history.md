# A salvage could bring back a history that an earlier recovery gave up

**What.** A lost stream was started again empty, by force. A disk was copied just before it dropped the 8 old events. The stream took 12 new ones, was lost
again, and was salvaged from that copy. It then had the 8 old events, at positions where readers had seen others.

**How found.** Seed 1021551 at 1dc18a0: `bin/streamlift sim --seeds 1021551 --stream d/79`. It reports an end inside an append, but every append was whole, and the node kept exactly the chosen copy.
The checker took a copy for a prefix of the present history, and so held an old append against an end of the new one. That check [was loosened](../stricter-checks.md) and the fault listed as a limit, which was a mistake: the check was right.

**Fix.** The record remembers its last forced recovery: the epoch, and a fingerprint of the chosen copy's rank. A copy is used only if it is stored with a record of that epoch or later, or is the chosen copy itself.
Only recovered streams pay the nine bytes. The check is as strict as before.

| option | why not |
|---|---|
| Rank by ballot and nothing else | Right while a newer copy survives. When the abandoned one is the only copy, it still wins. |
| Refuse every copy from before the recovery | Refuses the very directory that the first recovery used, which may be the only copy when its heir dies. |
| Remember how far the two histories agree | Needs commit points, which are not journalled, so the last append would be dropped; and after two recoveries only the shorter agreement is safe. |

An older copy that happens to be a true prefix is refused too, since nothing shows that it is one.

**What it taught.** A forced recovery forks a stream, and old disks can hold the other branch.
