# Events that were both damaged and gone blocked their stream

**What.** Three faults with one root: where events expire is found by reading their times, and damage hides those.

1. The leader's copy of an expired event was damaged, and its peer had rightly freed its own. The leader took the event for kept, asked for it for ever, and refused
   every read from the start. One flipped bit made a replicated stream unreadable.
2. Lifting the age limit then wrote down too low a first position, so that expired events were kept by the new record, against P8.
3. An only copy never freed damaged events that had been truncated, since it could not tell that their ids were old enough to forget. So it could never be copied either.

**How found.** The first two by seed 203274 at `d7ad256`. The third by a scenario that was written for a mistake of the simulator's, and could not grow its stream.

**Fix.** A peer that is asked for what it has freed says so (`Freed`), and the asker lets it go too. A looser age is refused while the search is blocked (`Keeper`).
`Trimmer` judges damaged events by a later one. Each has a scenario in `DamageAndRetentionTest` that fails without it.

**What it taught.** [The last bug here](expired-above-damage.md) was one caller taking an incomplete search for exact. Only that caller was fixed, and there were two more.
The result now says whether it is complete.
