# One append of a BatchAppend failed its neighbours

**Found by** an outside test that followed up earlier leads, at 70ac8b2b.

**How it showed.** An append expected a revision whose event was gone. Five appends behind it, which expected nothing, all ended "unknown" on a healthy cluster, and none was stored.

**Cause.** They had gone to the leader as one group. A group was split after a conflict or an invalid append, but not after the "unknown" that stands for a conflict which nobody can confirm.

**Fix.** That answer splits the group too.

**Test.** `BatchOrderTest.oneThatExpectsAFreedRevisionFailsAlone`.

**Cost.** None.
