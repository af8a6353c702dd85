# A conditional deletion took appends that were acknowledged after its check

**What.** A leader checks "the stream ends at 2", asks the registry to delete it for good, and dies. Another node takes over in the old epoch and acknowledges an append at 2. The registry's
change lands, before or after, and the append is gone with the stream. The caller of the deletion was told "unknown".

**How found.** By reading, in a review of the fix [before](retention-nobody-hears-of.md). It was written down as a known fault, and the simulator's checker allowed it. With the allowance
taken out, three cases of `ChangeInDoubtTest` failed.

**Options**, all reasoned and only the last built.

| | |
|---|---|
| Send the note of doubt to a majority, and have votes carry it | A disk that is rolled back forgets it, and the bulk comparison would call that disk proven. It would need a rule of its own everywhere. |
| Decide in the quorum, and let the registry follow | The only one that keeps appends going with the registry down. But the decision must then be carried through moves and recoveries, which is why [retention is in the record](../deleting.md). |
| Two changes of the record: "closing", then the outcome | Sound, but the registry would need a new kind of unfinished work. |
| Take a joint ballot first, with no next quorum | Chosen. A joint ballot is already on a majority, inherited by every successor, noticed by the comparison, and ended only by a new epoch. The change removed a field from the disk. |

**The price.** If the registry fails between the closing and its answer, the stream takes no appends on any node until it is back. The leader therefore first makes a fresh lookup, so a change that
is asked for during an outage closes nothing. The scenario was first written to demand appends even in that window, which no safe version of this design can give; it now demands that they wait.

**What it taught.** It is the problem of promotion again: a write to the registry fences nobody, so the quorum must fence itself. The mechanism was there all along.
