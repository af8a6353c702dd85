# The bulk comparison missed a leader that had left the record

**What.** A moves a stream to B, C and D. The promotion has applied, but A has not heard, and still leads the joint ballot. It
writes x, and B acknowledges. B comes back with its disk as of the promotion and compares with C and D, the only nodes with which
it shares a record. They lack x too, so B is proven. Now C gets x, and A commits on its own copy, C's, and B's old answer. B and D
elect a leader without x.

Shunning had the same hole. If B shuns D, then A can commit x on B and D; B forgets it, excuses D, and elects with C.

**How found.** By reasoning, while writing down for the model whom a restarted node asks; before the code was written. The model
confirms both (`JOINT_COMPARES_EQUAL`, `JOINS_SHUNNED_NEXT`).

**Fix.** A peer whose promise is a joint ballot always casts doubt (`Summary.castsDoubtOn`). A node takes no part in a joint ballot
whose `next` has a peer that it shuns (`ShardContext.mayTakePart`). Asking former members as well was rejected on paper: in a repair the
former member is the dead one.

**What it taught.** Both rules assumed that whoever counts a replica's answers is in its quorum, and so gets asked. A joint ballot
is the one case where that is false.
