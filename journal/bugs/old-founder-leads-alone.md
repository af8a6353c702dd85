# An old copy of the founding member led alone, and stopped the true members

**Found by** an outside test of the fixes for old disks, which saw it lead once beside the true leader.

**How it showed.** A registry grew from one member to three. The first was then started on a copy from when it was alone, with only its own address in `--registry`. It led from that state. The reproduction showed more: the other two, which had no leader just then, stood by for it and never voted again.

**Cause.** A sole voter asks only the addresses that it knows, and nobody told it of others. And a member without a leader gave up its vote for any leader that did not list it, before it had checked that it could follow that one.

**Fix.** A member stands by only for a leader that has all that it knows to be committed. Twice a second, a leader of several calls each known address at which it has no follower. A sole voter that is called asks back, and stands by if several members of its registry have a leader. It rejoins if it has committed nothing alone, and otherwise waits and says why.

Handing the copy the evidence that marks it unfit was rejected, since old copies could do the same to a true registry. `Introduce` could not be the call, since it names no registry, and would draw in a blank member at a reused address.

**Test.** `OldCopiesTest.aCopyFromWhenTheFounderWasAloneGivesWayToTheTrueLeader`. The first fix, the calls alone, failed it, because the true members had stood by before they elected anyone.

**Cost.** Two attempts to connect a second, for each absent or former member, until the leader restarts.

**What is left.** The copy serves for as long as no true leader reaches it. A node that has seen more stops it with its first request.
