# Statuses froze while the registry could not commit

**Found by.** The outside review of `90fe847`.

**What.** While the disks of the registry stalled, it called the cluster healthy 20 s after two of three nodes had died. A member that had flushed nothing for 15 s was listed as up, so an operator stopped another, and the registry stopped.

**Cause.** A node is judged down by a clock that advances only with commands, and a linearizable read needs no disk. A member was up if it answered a call from memory.

**Fix.** A status, or a list of streams by condition, waits for a commit made after the question. It is then given only if every node that counts as up has been heard from in the last 7 s of real time (`Freshness`), and is "unavailable" otherwise.
A member is up only if it flushes that same entry within a second.

**Tests.** `FreshnessTest`, and in `ReplicatedRegistryTest`, `aLeaderThatIsAnsweredAndCannotCommitGivesNoStatus` and `aFollowerThatAnswersAndCannotFlushIsToldFromOneThatCan`.

**Cost.** A status costs a commit, which concurrent questions share. After an outage or a restart of the registry it is unavailable until each node has been heard from or is marked down, which takes up to 5 s.
