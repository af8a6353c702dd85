# Models of six rules that had only tests

A rule of the registry is to change only with its model, and six had changed without one. Each now has a small model of its own, which was written from the Java code.
Options in `stream.pml` or `witnesses.pml` would have checked them together with the other rules, but those already take up to 21 million states a run. The new ones take up to about 1.6 million, and a few seconds.
So nothing checks how these rules interact, except the simulator.

## What they found

Every rule is needed: each model fails without it. But five of the six held only under assumptions that the code did not enforce. Only the first case below was also shown in the simulator, and none on real nodes.

| model, and the setting that shows it | case | state |
|---|---|---|
| `vouches`, `COUNTS_FROM_THE_LATEST_BOOT` | After a false vouch, that node restarts. The peer that knows better starts before the third member is heard again, and joins the forked stream. | Fixed |
| `vouches`, in its first version | The same, if the third member needed no vouch, and booted after the vouched node's last heartbeat. | Fixed |
| `vouches`, `KEEPS_ONE_VOUCH` | A second vouch replaces a false one, which is then never exposed. That had been suspected. | Fixed |
| `vouches`, `UNHEARD` | The third member needs no vouch, and has been cut off from the registry since before the vouched boot. The peer joins the forked stream. | Open |
| `lastword`, `RESTART_REOPENS` | A witness testifies and restarts. The retired owner runs on, and its next statement replaces the events that the witness held. A copy without them passes for the last disk. | Fixed |
| `pairs`, `OWN_RETIREMENT_PROVES` | A member crashes unnoticed as its peer is retired, returns on an old copy, says farewell and is retired too. Its directory counts as whole. | Fixed |
| `clones`, `HARMED` | A witness that cannot testify may still serve the original, and the copy does not wait for it. It boots unverified, so nothing forks. | Open |
| `heartbeats`, `SAME_NUMBER_PASSES` | A reverted node's first heartbeat to arrive has the number of the last one that it lost. It takes the answer, and is never noticed. | Fixed |
| `heartbeats`, `SLOW_ANSWER` | It reaches that number while the answer to an earlier one is under way. | Open |
| `generations`, `OTHER_HISTORY_FINISHES` | A restore breaks off, and is finished from a generation on the other side of a recovery. The record keeps the first one's recoveries, so a tail resumes after other events. | Fixed |
| `generations`, `UNFINISHED` | A restore breaks off, and the application appends below its cut. | Open |
| `generations`, `LATE_RECOVERY` | A bare position is from a recovery after the backup. Nothing in the backup can show that. | No fix is possible |

Two rules that came later were modelled in the same way, and showed nothing new: the refusal of a peer that has copies to free, and the notice of a truncation.

## Wrong guesses

- A boot names no closing of a retired node, and a witness stores statements from any sender. That looked like a way for a retired owner to go on acknowledging. It is not, since `PeerOutbox` sends nothing to a retired node.
- `lastword` first failed with three witnesses. The model had let a position that came from testimony stand in for the registry's own answer to the owner.
- `generations` first held without the cut after a reset. Its bare tail could keep a position only before the first restore had ended, which left out the very case of a standby cluster. The weakened rule that passed showed that.
