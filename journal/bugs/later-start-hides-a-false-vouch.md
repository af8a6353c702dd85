# A restart or a second vouch let a peer join the history of a false vouch

**Found by** the model of false vouches, and by an outside test of vouches on real processes. The second vouch had been noted [with the first fix](peer-returns-after-a-false-vouch.md).

**How it showed.** An old copy was vouched for, and its stream went on without five acknowledged events. The member that had them was refused when it returned, as it should be, unless the others had restarted or been vouched for again. Then it was let in, and the leader failed with an index out of bounds.

**Cause.** The registry judged by facts that later events overwrote. It kept only a node's last vouch. And it worked out who had run beside that node from the times of their latest boots.

**Fix.** A node's row keeps each vouch, with the time of the boot that it covered (`VouchedDisk`). A stream may have gone on if a majority without the returning peer has been heard since then. A peer that was let in after the old disk had been exposed is not refused later.

**Wrong guess.** The first test of the second vouch passed without the fix. It vouched ten seconds after the start, when the two nodes had already proven each other, and such a vouch is not recorded.

**Tests.** `FalseVouchTest`: `itIsKeptApartThoughTheOldDiskHasRestartedSinceItsPartnerStopped` and the two after it.

**Cost.** About 15 bytes in a node's row for each of its last 64 vouches, from the third cluster version. After a false vouch, the peer is also refused if the other two have run only one after the other, since the registry cannot tell that from a cut. A true vouch costs nothing.

**A repair hid it too.** The same outside test kept the peer away until repair had replaced it. No record listed it any more, so it was let in, and freed the only copy of the five events. It is now also refused if it has any copy to free.
That alone was not enough in the simulator: the old disk's machine restarted, joined as a new node and so retired its old id, which let the peer in. While a peer is kept out, only `--force` now retires that id (`RetirementCheck.requireNoRefusedPeer`).
The tests are `orThoughRepairHasReplacedIt` and `onlyForceRetiresTheOldDiskWhileThatKeepsThePeerOut`.

**What remains.** A peer that stays away through over 64 vouches cannot contradict the first. One that first returns after the old disk's id has been retired is let in with no warning, and frees the copies that have left it (`PutBackIssues`). The retirement is what ends a refusal, so refusing that peer would need a new command. The earlier cases in `PutBackIssues` are unchanged.

**Found in the fix.** An outside test had the old disk return alone, so that it served nothing. The first peer to expose it then counted as its majority, and the second was refused. The registry now remembers who has contradicted a vouch, and does not count those (`FalseVouchTest.soDoesASecondPeerThatKnowsIt`, and `vouches.pml` with `A_KNOWS`).
