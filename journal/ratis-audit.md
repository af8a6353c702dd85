# Where the registry steps around Ratis, and whether that is safe

**Problem.** Two bugs came from our own code at the edge of Apache Ratis: [a forced election](bugs/new-registry-leader-cuts-its-own-log.md) and [a heartbeat from the start of the log](bugs/first-registry-leader-never-catches-up.md). Both had comments that called them safe. So we read every such place against the source of Ratis 3.3.0, and against four of its tickets as an outside review had summarised them.

## What we do in Ratis's place

| place | the guard that it passes by | verdict |
|---|---|---|
| `ElectionTimer` | No election while an append is open. | Unsafe. Deleted. |
| `FollowerAppender` sends heartbeats with no previous entry. | None. Ratis computes their commit index wrongly. | Unsafe. Mended at both ends. |
| `LogFetcher` and `imposeVoters` pass off a member as a leader. | Only a leader appends. | The member stands by with no timer, so it cannot be elected. But they wrote on the rejoin's thread, while `LogFetchHandler` read the same log for a third member and assumed that nothing could cut it. Now every write goes through `LogWriter`, on the inbox's thread. |
| `FollowerAppender` reads entries without the lock. | A leader sends only its own log. | Safe. It checks the term afterwards, and a log is cut only after the term has risen. |
| `FollowerAppender` lowers the match index, and marks a snapshot as attempted. | Both only rise. | Safe. The first only delays a commit, and a joining member must still match the log. |
| `Inbox` repeats a granted pre-vote. | The voter's timer restarts. | Safe, since a pre-vote binds nobody. Kept, because Ratis's timer is now the only one. |
| `Inbox` hides that a voter's log is empty. | A candidate ignores such votes. | Safe. The member's floor is the stricter test, and only a founder has an empty log and no floor. |
| `ReadIndexRounds` | Ratis's read index. | Stricter than Ratis's. Kept. |
| Composed appends are off. | Appends keep their order. | Safe with one thread. |
| A torn log is cut short, and a pause never closes the server. | Both would stop the member. | Safe. No start trusts its disk, and no lease depends on time. |
| A leader gives way by falling silent. | None. | Safe. |
| `ElectionTimeouts` replaces the timeouts that Ratis reads. | None. Its timer still makes every check. | Safe, since Raft's safety depends on no timeout. [It came later](registry-election-timeouts.md). |
| `LogRetention` names an earlier snapshot than the latest. | None. Ratis uses that index only to purge. | Safe. [It came later](bugs/returning-member-slows-the-registry.md). |
| `Roles` reads twice. | None. | Kept. |

## What Ratis gets wrong by itself

Each row has a test in `RatisGuardsTest` that fails without the fix, unless it names another place. None of them had been seen in a real cluster, except the first two.

| fault | what could follow | now |
|---|---|---|
| Its atomic writer renames a failed draft. | [A ruined member](bugs/full-disk-empties-small-files.md). | `VoteFile` and `VotersFile`. |
| RATIS-2719: the log's close deadlocks. | [A hang of 30 s](bugs/registry-member-hangs-as-it-stops.md). | The evictor ends first. |
| RATIS-2761: an election locks an adapter, and not the server. | Two threads write the vote at once. Worse, a thread that has won may take office in a later term, in which nobody voted for it. | `VoteFile` is synchronized, and its term never falls. A member that takes office with no other's vote in that term stops before its first entry. The gap is microseconds wide, so stopping costs less than a way to go on would. |
| RATIS-2645: a failed write of the term leaves a candidate with no timer. | No election. | The member stops. This has no test of its own. |
| RATIS-2902: a snapshot drops queued writes. | The follower counts them as open for ever, and never stands. If it has the best log, nobody is elected. | A snapshot waits for them. |
| A snapshot's chunk that comes out of turn is counted as open for ever. | The same. | `LogWriter` refuses it first. |
| A refused chunk of a deposed leader still sets the voters. | A member counts majorities among outdated voters. | `LogWriter` removes them from it. |
| A close applies all that is committed. | A starved member passes the 30 s that a close may take. | The rest is left to the next start. |
| It swaps in a received snapshot with two renames. | A kill between them leaves a purged log and no snapshot. | A start moves the old snapshots back. The test is in `ReplicatedRegistryTest`. |
| It finds damage in a closed segment only when it reads that again. | A follower that needs the segment stays behind until it is purged. | The leader sends a snapshot instead, if it has one that reaches so far. The test is in `ReplicatedRegistryTest`. |

The last two were leads of an outside tester, a model. The two rows about open messages mattered less while `ElectionTimer` ignored that count. Deleting it made them our problem.

`MemberRejoin` also acted on what it had seen before a probe of up to 8 s, and could restart a leader that was elected meanwhile. It now looks again. A suspension could likewise invite a member that had been removed a moment before, and now checks the voters again. Neither has a test.

**Left open.**

- Ratis publishes a received snapshot before it stores that snapshot's voters. A crash between the two leaves the earlier voters, until the next leader's first entry.
- If Ratis throws while it puts a batch into its log, it counts that batch as open for ever. We know of no way there that does not also stop the member.
- With five members, the check for a vote does not count a majority.

## What deleting the timer costs

`RegistryFaultsTest` measured the time from a fault of the leader until a new creation was acknowledged. Both builds ran the same seed side by side, on three cores of a busy machine.

| the leader is | with the timer, in seconds | without |
|---|---|---|
| killed, 6 times | 0.6 to 0.9, median 0.7 | 0.8 to 1.6, median 1.4 |
| paused, 4 times | 1.1 | 1.1 to 1.3, and 3.0 once in another run |
| cut off, 6 times | 1.1 to 1.3, median 1.2 | 1.2 to 2.6, median 1.5 |

No promise names this time. The election after a vouch never used the timer.

Ratis's own timeouts cannot win it back. Its timer takes from the shortest timeout to twice the longest. The longest is also how long a leader may go without a majority's answers, so a lower one would give slow members more elections.
Calling Ratis's own check more often, under its lock, would be as safe as its timer. That needs three more private members of Ratis, and we did not try it. [Changing what the timer is told](registry-election-timeouts.md) won most of the time back.

## The seeded test

`RegistryFaultsTest` runs three real members under late batches, pauses, cuts, kills, stops, empty directories and full disks.

| build | run | result |
|---|---|---|
| With the timer | Late batches, seed 3 | The registry stayed down at the twelfth. One pass has only one, so the short form would seldom find that bug, and `ReplicatedRegistryTest` has to. |
| Without | 50 late batches and links, seed 13 | Passed. |
| Without | 54 faults of all kinds, seed 11, on overloaded cores | Passed, with 7,921 creations, 2,639 deletions and 790 revocations. A majority served within 2.9 s of each fault of the leader. |

The first run of seed 11 lost a paused member, which stopped cleanly and without a line. The shell that had started the test ended in that second. A trial with two idle programs showed that the paused one then gets SIGHUP, and the other does not.
