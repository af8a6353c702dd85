# Five losses that the manual admits, looked at again

**Problem.** The guarantees admit five ways to lose an acknowledged event, or to hide one early, that go beyond a single fault. For each, this says whether a rule could prevent it. Nothing here was built or measured.

**A false vouch.** No fix is possible. [An old disk beside a dead peer holds the same bytes as a sound one](vouching.md), and the vouch exists to let the sound one go on. What can be done is done: [the histories never mix, and the absent node saves the events](vouch-excludes-absent-members.md). A retired node runs no more under its id, so it cannot save them. Its files are left as they are, and `node retire` says to keep them for a salvage.

**An owner at factor 1 is restored, together with just the two witnesses that heard its last events.** No fix is possible within the other promises. An append must be acknowledged while the registry is down and one witness is dead. It is then on the owner and two witnesses. If those three go back, every disk holds what it would hold had the append never been made. [All three witnesses are asked](one-round-witnesses.md), so the third lacks the append only if it was down, cut off or late. To wait for it would let one dead machine stop the streams of three others whenever the registry is away.

**A machine is resumed from a snapshot, and those that had heard more have crashed within five seconds.** Where nobody heard more, [no fix is possible](bugs/machine-put-back-with-its-memory.md). For this case one exists, and it stays open (`PutBackIssues`).

| option | verdict |
|---|---|
| Save what was heard every second | It narrows the window and closes nothing. The registry already logs two heartbeats a second, so a peer's memory matters only for a shorter revert, or while the registry is out of reach. |
| A follower journals its leader's round in the batch that has the entries | That costs no flush, and would expose a reverted leader. It does nothing for a reverted follower, which is the one that votes without its events. |
| The leader also journals each follower's round before it answers the client | This is the whole fix. But the follower's answer comes after the leader's flush, so every replicated append would wait for two flushes in turn. |
| After a peer's crash, doubt each replica that is behind that peer's | A replica that lags looks the same as one that has forgotten. So a second crash of that peer would stop streams that serve today, and the guarantees allow no further wait. |

The members of the registry are the same case, with a second flush for each command.

**Two timers run fast, or both clocks of a machine that hears no other.** No fix is possible. [A wrong majority of clocks cannot be told from time that has passed](ages.md), and with one peer in reach two timers are all that there is. Asking more timers where more are in reach would only move the number from two to three. It would bring back the agreement on time that failed 26 of 40 seeds.

**A false vouch or a half-restored copy before `cluster finalize`.** Both came from the rules of cluster version 3, which this release no longer serves. A vouch now always excludes, and each part of a restored copy keeps its own ballot. What version 3 has already done to a disk cannot be undone.
