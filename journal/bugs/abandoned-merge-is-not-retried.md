# A merge that a full disk cut short was not tried again when room returned

**Found by.** A tester of storage, at `ec322a7d`.

**How it shows.** Another program filled the disk of a node with 105,000 small streams, so its merge of states was abandoned. The program then left 208 MiB free, which is enough for the merge and for appends after it, but not for appends before it.
Appends stayed refused for the 70 s that were watched. One truncation made the merge run, and appends were taken 26 s later.

**Cause.** That merge is asked for only at a start and after a spill, and a node that refuses appends soon stops spilling.

**Fix.** Whenever storage says that it has no room for appends, which each heartbeat asks, it notes the least spare room since the last attempt. Once there is a quarter of a table more than that, the merge is asked for again.
A timer would have repeated a merge that cannot fit for as long as the disk stays full. Free space is measured anew after each merge, so that the room which an abandoned one gives back does not count as growth.

**Test.** `AlmostFullTest.aMergeOfStatesIsTriedAgainWhenAnotherProgramGivesRoomBack` fails without it.
