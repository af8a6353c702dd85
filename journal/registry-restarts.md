# How a registry member restarts

**Problem.** Raft trusts a member's disk. In a trial of Ratis before this project began, a member with an empty disk and
its old id formatted itself, voted, and 100 acknowledged writes vanished. An old copy of a directory is worse, because
nothing in it shows that it is old.

**Options.** All were reasoned; only the last was built.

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

**Costs.** With one of three members dead, a restart of another stops the registry until the first answers or the operator
vouches for the survivors. Those two situations cannot be told from the one that loses data. A rejoining member is sent the
whole latest snapshot; how long that takes at 38 million records has not been measured. The rules for a start without a
leader are argued and tested by scenario, not modelled.

**Nodes' late `Boot` requests.** The first idea was to retire an id as soon as a `Boot` showed a disk behind. But a request
from an earlier start, arriving late, looks exactly the same, and a nonce does not help if that start was never applied. So
the verdict changes nothing, and the successor's own `Boot` retires the id. The nonce only makes a retry get the same number.
