# A vouch excludes the absent members

**Problem.** A vouch proved a replica in the epoch in which the absent node was still a member. If the word was false, that node returned with another history. `StreamLog.holds` trusts everything below a commit point, so the two logs were joined, or the leader stopped. If repair had replaced the node meanwhile, it freed the only copy of acknowledged events.
The registry tried to notice this from what nodes remember of each other. That memory is saved every five seconds and is only presented at a start, so it missed a peer that was paused, cut off or quick to crash. It had taken five patches, and two cases of `PutBackIssues` still failed. An honest operator can meet this too, if a drive loses its write cache.

**Options.**

| option | verdict |
|---|---|
| A sixth patch to the check of what peers have heard | The evidence is lossy, whatever is done with it. |
| Retire the absent node | A true vouch would then lose its streams at factor 1. |
| Exclude the absent members in a new epoch, and save a copy that outranks the adopted log | Chosen. |

Within that design, three things had to be known somewhere.

| what | first idea | why not | what was built |
|---|---|---|---|
| That the epoch began with an exclusion, so that its first election needs every member | A flag in the record | Released clients decode records, and would refuse a new one. | Each member that stays is asked first, and stores the need with the journal records that a doubt already has. |
| The same | Infer it from a quorum that has shrunk | A blank replica, or one that has skipped epochs, cannot tell it from a promotion. | |
| The rank of the adopted log | Hand it on from leader to leader, like a `DivergencePoint` | A replica with such a note is never a row, so every stream of a vouched node would have left the fast path for good. | The registry keeps it in its note of the left copy, and compares it when that copy asks to be freed. An ordinary move pays no extra round trip. |

No file of a node changes its format.

**What the model found.** The first version had the members that stay promise the lowest closed ballot, as a conditional deletion does. `stream.pml` failed after 2.2 million states. The absent member, which was alive, won a higher closed ballot and committed its mark with B. The exclusion then went through, B came back on an older disk, and the mark was gone, with whatever it had committed. So the promise is now above every ballot of the epoch (`Ballot.finalOf`). That also made a second rule needless, by which each member had to go on waiting for the absent ones.
Twelve runs hold, in 0.3 to 10 million states, and nine weakenings fail. Four of the twelve needed fewer candidates to fit in 4.5 GiB.

**What the simulator found.**

- A returning peer was excluded because it returned. Its answer to the comparison raised a doubt on one loop, which had yet to hear that peer's pong, and the doubt began an exclusion. An idle stream lost five events that the peer was about to bring back. A peer that has answered a comparison now counts as present for two seconds.
- Two of 3,000 seeds lost a disk of a stream that had two members and was owed a third. `--replace-lost-disk` now refuses that, and the simulated operator had to learn to do what the refusal says.
- `SimRegistry.foundAtVersion` did nothing, because the constructor's first tick had founded the cluster already.

**What a check on real processes found.** `node safe-to-restart --allow-unreplicated` said yes for one of the two members that stayed, since it took the stream for one at factor 2. It now goes by the owed factor. `node retire` of the excluded node did not say that its disk might matter, and a node that could not write its files logged 556 KB in 90 s.

**What the fault run found.** A vouched node never became proven. It shared streams at factor 2 with the dead node, which can exclude nobody, and the comparison stayed owed for as long as any record listed both. It is now not owed for a quorum of two, or by a sync node.

**Measured.** Three nodes held 20,000 streams at factor 3, on three cores of a machine with a load of 140. In one run, the first read after the vouch took 0.64 s and the next four 50 to 80 ms each. Repair excluded the dead node from all the rest in under 11 s, and they had three members again within 15 s of its return.

**When idle streams exclude.** Doing it at the vouch would make a node that is only slow to start copy everything afresh, and would lose events in streams that nobody had touched. Waiting for the grace period leaves the survivors unproven for as long as an operator has set that, and the fault run sets an hour. So they wait 30 s, and a stream that is used excludes at once.

**Costs.**

- A stream at factor 3 has two members until repair ends. It waits if either is down, and one lost disk then forces a recovery from the other. Before, the absent node could return and make a majority.
- A member that returns copies its excluded streams afresh.
- Each stream takes two rounds among its members, one flush on each, and one registry write, before its election.
- After a true vouch, a copy with appends that were under way leaves a small file.
- A copy that outranks the log mends nobody, even where it agrees. Retention no longer trims any left copy, since its positions may be those of other events.

**What stays.** A cluster of version 3 cannot exclude, so a vouch there proves replicas as before, and its check is kept apart in `ThirdVersionVouches`. Its model, `vouches.pml`, is deleted, since those rules can no longer change. A vouch at factor 1 still rests on witnesses. A forced recovery does not know of exclusions, so it may fill a damaged copy from an excluded one. That [was fixed later](bugs/recovery-mixes-two-histories.md).

**Two leads beside it.** `RetiredDisks.witnessedPosition` left out testimony that came after a start, so a recovery was told 0 where a witness had said 500. And a stream that served through a relay counted as waiting, so heartbeats now name the relayed peers. Both tests failed first.

**Tests.** `FalseVouchTest`, `VouchTest`, `ExclusionsTest`, `SavedCopiesTest` on real processes, the drill `FalseVouch` in the random seeds, and five planted bugs.

## Two seeds in ten thousand

Both showed only once the feed had changed the simulator's mix.

- **A deleted stream stayed closed.** An exclusion broke off on a stream that was deleted for good. Its members asked for a new epoch by a change to the same retention, which the registry refuses for such a stream. So they asked ten times a second for ever, and the excluded copies were never freed. The model has no deletion for good, and lets any epoch end. The registry now does too.
- **A node was called proven while a replica waited.** At factor 4 or 5 an exclusion makes even a proven replica wait for the others that stay. The sweep assumed that only a comparison does that, and did not look. Each such wait now counts as an unproven replica until a sweep has begun after it.
