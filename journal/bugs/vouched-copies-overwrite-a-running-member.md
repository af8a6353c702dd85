# Old copies that were vouched for overwrote a newer member that had been out of reach

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**What.** Two members were restarted on old copies with `--trust-this-directory`, while the third ran on with newer records, cut off from them. Once it was in reach again it took their snapshot, and the newer records were gone.

**Cause.** A member compared its last committed command with the leader's log only when it started or rejoined. Raft's own checks do not help, since old copies use the same terms and positions again.

**Fix.** Before a leader sends a follower anything, and again after every failed message, it asks for the last command that the follower knows to be committed. If its own log lacks that, it sends nothing and logs why.
The follower is then suspended like any silent member, keeps its directory, and says at `/healthz` what the leader lacks. Among sound disks only a deposed leader can lack it, so the model, which does not cover the operator's word, is unchanged.

Stopping the registry instead, as it does when a node is ahead, was considered. It would let a forgotten member end a registry that had rightly gone on without it.

**Test.** `OldCopiesTest.oldCopiesThatAreVouchedForDoNotOverwriteANewerMemberThatWasOutOfReach`.

**Cost.** One more round trip after each election, and one more kind of message between members.
