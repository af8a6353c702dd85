# A truncation that ended "unknown" took effect only when its leader returned

**Found by** a review of the faults that the manual admits. It was first [put down to what "unknown" means](three-limits-that-stay.md).

**How it showed.** A leader died just after it had asked the registry for a truncation. The other members served the events for as long as it stayed away, beside a sound registry. On its return the events went. The same happened if the request was held up on its way to the registry.

**Cause.** A plain truncation does not close the stream, so the doubt was on its proposer's disk alone.

**Fix.** The proposer tells the other members (`StreamMessage.Truncating`), and they journal the same doubt. A new epoch usually ends it within milliseconds. Otherwise a member settles it after 1.5 s, or as soon as it sets out to lead, by a change to the same retention. That either learns of the truncation or shuts it out. The model already lets any node make such a change at any time.

| rejected | why |
|---|---|
| Closing the stream, as other changes do | A stream that is truncated often would take no appends during most outages of the registry. A closed stream is still read, so the events would show all the same. |
| A lookup by every new leader | A failover would send the registry a lookup for each stream, and a request that is held up could still follow it. |
| Waiting until a majority has the doubt | It adds a round and a flush to each truncation. It covers only a link that fails in the instant between the leader's last round and its notice. |

**Tests.** In `ChangeInDoubtTest`, `aTruncationThatIsMadeAsItsLeaderDiesDoesNotWaitForThatNodeToReturn` and `aTruncationThatIsHeldUpOnItsWayToTheRegistryIsShutOutByTheOtherMembers`.

**Cost.** One message and one journal record for each follower and truncation, from the third cluster version. A follower that restarts with the doubt cannot serve that stream until it has reached the registry, as was so of the leader.

**What remains.** The truncation can land after a read for as long as the registry does not answer the members (`RetentionIssues`). Only the registry knows the outcome, so the one way to prevent that is to stop reading the stream while it is down. The old delay also remains if the notice is lost together with the leader.

**Found in the fix.** An outside test slowed the registry's flushes to 900 ms. The other members then shut out 10 of 30 truncations of a sound leader. They now leave the change to a proposer that is alive for 15 s (`ChangeInDoubtTest.aTruncationThatIsOnlySlowIsLeftToItsLiveLeader`).
