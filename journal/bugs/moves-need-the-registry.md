# A stream in mid-promotion froze without the registry, and one whose leader was cut off from it was never repaired

**Found by.** The outside review of `90fe847`.

**How it showed.** The registry stopped while a stream was under a joint ballot. If its leader then died, or was cut off for two seconds, it served nothing until the registry was back.
And a stream whose leader reached its peers but not the registry stayed in mid-move for as long as that lasted.

**Cause.** Each new leader had the registry witness the plan before it would take a joint ballot, and nothing else can serve once one exists. And a leader never handed a stream over during a move, which only the registry can end.

**Fix.** The first joint ballot of a plan has had it witnessed, so later ones do not wait. The model has the same rule. A leader that the registry has not answered for 5 s hands a moving stream to a member that says it has been answered.

**Test.** `MoveWithoutTheRegistryTest`.

**Cost.** One more byte in each frame between peers. A stream at factor 1 has no other member, so it still moves only once its node reaches the registry.
