# A floor that was left behind proved an old copy of a registry member

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**What.** Member B was moved to another machine under the same address, and confirmed five creations together with C while A was down. Then C died, and B was started on its first machine again, on the directory that it had left there.
A and B elected a leader, and the five streams did not exist. One run of B that could not use `/dev/shm` had the same effect.

**Cause.** The [floor in shared memory](registry-stops-with-two-of-three-up.md) was trusted to be the latest for its Raft id and address. A process that runs without that file cannot void it.

**Fix.** Such a process has no proof, and so must hear from every voter. It now also draws a number, its claim, and has each of them note it before it takes part. A floor is kept with its claim, and counts only if a majority knows that claim as the member's last.
Members keep each other's claims in shared memory, and exchange them again at every start. The files also name the kernel's boot, and are not used unless `/dev/shm` is a tmpfs.
`claims.pml` has since modelled this.

**Tests.** In `ProvenDiskTest`, `aMemberThatHasRunElsewhereIsNotProvenByTheFloorThatItLeftBehind`, and `twoThatRestartInTurnGoOnThoughOneOfThemHadRebootedEarlier` for the case that must not wait.

**Cost.** A member's start takes up to two more round trips, there is one more kind of call between members, and each member keeps a page of `/dev/shm` for each other.

**What is left.** A virtual machine that is put back with its memory is not a restart, and is not noticed. Two members that both return to old machines [were dealt with later](two-old-members-prove-each-other.md).
