# How a registry member restarts

**Problem.** Raft trusts a member's disk. In a trial of Ratis before this project began, a member with an empty disk and
its old id formatted itself, voted, and 100 acknowledged writes vanished. An old copy of a directory is worse, because
nothing in it shows that it is old.

**First design.** These were reasoned, and the last was built.

1. *Detect the old disk from the leader's match index.* A leader elected while the member was down knows nothing of what it
   had acknowledged.
2. *Keep the id, and bar the member from voting until it has caught up.* That needs hooks into both directions of Ratis's
   elections, and in the same trial a wiped follower did not catch up until the leader changed.
3. *Trust a clean stop.* A backup is usually made after one.
4. *Treat every restart as a possibly old disk.* With a leader, the member's old id is removed and it joins under a new one,
   keeping its log. With none, all members compare logs and a bare majority that includes the best one starts.

The fourth has one path for good, old and blank disks, so the rare case runs at every restart. Two details came from reading
Ratis's source. It does not check which id a call was meant for, so the member must be unreachable until its old id has been
removed; that is why Raft's connections pass through the member's own port, which also leaves operators one address. And
under an id that its log does not name, Ratis holds no election, which lets a waiting member read its log through the public API.

**What it cost.** With one of three members dead, a restart of another stopped the registry. Every restart was two changes of membership and a
whole snapshot, so it ran through the least-used paths of Ratis, and [got stuck there](bugs/registry-member-deaf-after-cold-start.md).

**Second design: a floor.** Option 2 had been dropped for want of hooks. Carrying Raft's messages ourselves (`Transport`, 200 lines) gives them, and
a leader's thread of our own (`FollowerAppender`) forgets what a follower acknowledged when it turns out not to have it. A restarted member now keeps its id,
and asks every voter what it may have forgotten. Whatever it voted for, a candidate knows; whatever it acknowledged, a leader holds.

- *Every* voter must answer, even of five. Hearing a majority of the others is enough for logs, but not for votes: the one unheard member may be a
  candidate that still holds this member's vote. That was reasoned; the model has three members, and shows only that one of two others is too few.
- So a dead member must stop being a voter. A promise by the survivors to shun it, as nodes make, would have been a second protocol to prove. Removing it
  from Raft's configuration is the same promise, already proven. The price is the same for both: if the suspended member returns just as another dies,
  the two cannot elect. Nothing can avoid that, since the survivor could not tell that history from one in which they did.
- A suspension excuses a member only once it is known to be committed. A new Ratis leader drops a half-done change's old voters, so an uncommitted one
  can be undone. The model loses an entry without this rule.
- With two voters, a wiped one must vote, or the registry would be lost with one disk. The first tests of that failed: an old disk's log named ids that
  had since changed, and Ratis refuses a candidate that its log does not name. Such a log was set aside.

**Third: copy before voting.** The floor still let a member vote before it had caught up, if there was no leader and the candidate's log reached the floor.
That lost nothing, but P5 says otherwise. It was listed as an exception for an empty disk among two voters; it held for an old disk among three as well.
These were reasoned, and the last was built.

1. *Wait for an operator.* Safe, but one disk would then stop a registry of two voters.
2. *Copy the other's directory.* After a power cut the logs differ by a few entries, and the members behind would each copy a gigabyte.
3. *Let the best member lead without votes until the other has caught up.* Every rule that rests on one leader in a term would need a new proof.
4. *Fetch what is missing, and hand it to Ratis as if from a leader*, while the member stands by under an id with no vote (`LogFetcher`). Nothing is acknowledged
   and nothing committed, and Ratis forgets the pretence when it is started again. No log is set aside any more.

`CatchingUpTest` plays a candidate that tells of its log and withholds it. The old code voted in all three of its cases, and the old rule fails in the model.
The test also found that the new code waited a minute after a snapshot, since loading one woke nobody. A member that joins now has a floor too: by Ratis's
source, it counts as a voter when it is within 256 entries. Ordinary restarts of all members now take the copying path, so it is not a rare one.

Reading Ratis's source for the second design turned up two more things, neither seen in a run. Its linearizable read skips the round with the followers if the commit
index has been confirmed before, so a leader that has just been cut off answers from the past; `ReadIndexRounds` replaces it. And it flushes nothing of a received
snapshot before it drops the log; `Snapshots.flushReceived` does.

**Nodes' late `Boot` requests.** The first idea was to retire an id as soon as a `Boot` showed a disk behind. But a request
from an earlier start, arriving late, looks exactly the same, and a nonce does not help if that start was never applied. So
the verdict changes nothing, and the successor's own `Boot` retires the id. The nonce only makes a retry get the same number.
