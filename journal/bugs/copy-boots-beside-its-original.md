# A copy that booted beside its original made both disks old

**Found by** a review of the faults that 70ac8b2b admits. The release before had refused that start.

**How it showed.** A node and a witness were cut off from the registry and went on serving. A snapshot of the node's disk was started elsewhere, and booted unverified. Nothing forked, but all the node's streams at factor 1 were lost until they were recovered by hand.

**Cause.** [Starting without the witnesses](../starting-without-witnesses.md) gave every start a boot after two seconds, and a new boot ends the original.

**Fix.** A start at another address waits while the witnesses that have not testified are enough to serve with the original. Testimony or a vouch ends the wait, and the original's return refuses the copy.
A start whose own machine shows that the last process has ended does not wait. The first fix missed that, and an outside test froze replicated streams with a restart on another port.

**Tests.** `aCopyDoesNotBootWhileTheOriginalMayServeWithASilentWitness` and `aDiskThatHasMovedWhileItsWitnessesAreDeadServesOnceItIsVouchedFor` in `CloneTest`.

**Cost.** A node that crashed, and returns after a reboot at another address while its witnesses are down, serves nothing until they ask to start or the operator vouches. The fix applies from the third cluster version.

**What remains.** A copy under the same host name still boots, since that looks like every restart after a power cut.
