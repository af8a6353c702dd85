# Moves that could not advance filled a node's places

Seeds 900001 to 910000 ran at `5d26a877`, and two failed. Neither lost an event or gave a wrong answer.

**Seed 905987.** One node planned 48 moves just as the operator retired the other member of most of those streams, so they had no majority and could not advance. That seed allowed it 43 open moves. It then planned nothing for exactly the 60 s after which `OpenMoves` gives a stuck move's place to another, although it had five sound streams to move. Their old copies were still waiting to be freed when the checker's 90 s ran out.

A move whose stream has no majority now gives up its place at its first review, after 5 s. A member that has been missed for under 3 s still counts, or starved nodes would be given more moves than they finish. `OpenMovesTest` fails without that.

**Seed 905635 is a mistake of the simulator.** It copied a node's disk with a write that was not yet flushed, and cut the power 2 ms later. It rebuilt the registry from the disk that had lost that write, and then put the copy back. The registry rightly refused a directory that had come further than its inventory, and the simulated operator does not know to rebuild again. `RegistryLoss` now kills a node whose disk is about to be put back, and leaves its power on. Putting the disk back cuts the power anyway.
