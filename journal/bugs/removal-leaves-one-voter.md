# A removal beside a suspended member left one voter

**Found by** an outside reading of the operator's commands.

**How it showed.** With one member of three suspended, `registry remove` of another succeeded. Every later change was then on one disk, in a registry of two members.

**Cause.** The check for a majority looked only at voters. Ten seconds earlier, before the suspension, it refused the same removal.

**Fix.** Neither of two voters can be removed while another member has been added and has no vote.

**Test.** `RejoiningTest.aRemovalBesideASuspendedMemberLeavesNoLoneVoter`.

**Cost.** To shrink to one member, the absent one must be removed first.
