# Two old members of the registry proved each other

**Found by** an outside test of the admitted faults, at 70ac8b2b.

**How it showed.** Two members ran on other machines for a while, and then returned to their first machines and directories while the third was dead. They elected a leader, an acknowledged stream answered 404, and its first position was acknowledged again.

**Cause.** A floor in shared memory counts if a majority knows its claim as the latest. Each old machine held the other's old claim, and the two were a majority.

**Fix.** One of that majority must already take part in Raft. Its process cannot have missed a later claim. Otherwise the members wait for every voter, or for a vouch, as the manual already said of a registry that was all down.

Tying the floor to the directory's inode was rejected. It would catch a copy, but not the directory that was left on the old machine. The nodes' marks do not help while the only node that saw more is dead.

**Test.** `ProvenDiskTest.twoThatReturnToEarlierMachinesDoNotProveEachOther`. The rule only withholds a proof that the model allows, so the model is unchanged.

**Cost.** Two members whose processes die together beside a dead third now wait. They hold the same bytes as the two old ones, so both cannot be had. The test that required them to go on now restarts them in turn.

**What is left.** If every voter is on an old copy, only a node that has seen more can tell. That includes a copy from when the registry had one member, if [none of the later ones reaches it](old-founder-leads-alone.md).
