# A manual for a stranger

**Problem.** A model that tried 0.3.0 as an adopting engineer could not understand five passages, and would have stopped at the README's known issues. The manual was accurate, but [earlier rounds of shortening](newcomer.md#the-manual) had left each page as dense as a specification, in words that only the code defined.

| option | why not, or why |
|---|---|
| Delete the rare cases | Many are conditions of a promise, and an operator needs them on the one day that they apply. |
| Write every sentence out where it stood | The page on failures would have passed 5,000 words, with its three common cases buried. |
| **Keep the steps in the guides, and move the rare cases to the reference** | A reader finishes a task on a shorter page, and follows one link if the case is unusual. |

**Result.** The guides and the operators' pages went from 33,400 words to 27,800, with one more page, on the concepts. The reference went from 10,000 to 19,500. So the whole manual grew by about a tenth, because a plain sentence is longer than a riddle. These counts are from before the page on mirrors.

Each page was then checked against the list of promises, and a script listed every option, name and figure that the old pages had and the new ones lacked. That brought back six conditions.

## Known issues

The list had 44 rows, and the target was 20. Five rows were missed targets, and went to the performance page. The other 39 were grouped by cause into 25 entries, and each symptom and test was kept. Grouping fixes nothing, so the lower count is no gain. Two entries then left the list with a fix and its test. Three were added, for the mirror, the run on 1,000 nodes and a hang of the registry, so it ends with 26, and the target is missed.

## What the first reader found

A model that had not seen the code followed the README and the chat guide from a fresh clone. Every command printed what was shown, and a backend that it built from the guide survived the death of its node.

| what stopped it | what was changed |
|---|---|
| **A move of a message that did not exist killed every worker in turn**, since the feed repeats an item whose handler throws. | The guide's `move` checks first, and its worker gives up a move to a deleted channel. The feed's guide says what to do with such an item. |
| **Deleting a position that was not yet written** made the later message at that position impossible to edit. | The guide's `remove` checks first. |
| The demo took almost six minutes on crowded cores, and failed. | The README says that it needs idle cores, and names the options for a lighter load. A run with 500 appends a second also failed, on cores that were overloaded seventeen times. |
| "Epoch" was used in three places before any definition. | The README and the concepts define it. |
| It could not tell which known issues would affect it. | The page begins with the three that a usual deployment meets. |
| No table gave the plain latency at a normal load. | That is now the first row in the README. |

**Wrong guess.** We took the guide's code for right because a test runs it. That test follows only the path that the guide shows, and both bugs lay one bad argument away from it.
