# A read from a time gave earlier events, or left later ones out

**Found by** outside tests of the connectors and of the admitted faults. While people posted, a read from a time that lay ahead gave new events, and going backward gave none.
After an import with one early time in the middle, a read left out 50 of 100 later events.

**Cause.** The search gave a position, which stood for "no such event" too, and the read went on from it whatever had come or gone since. It also halved ranges whose times were not sorted.

**Fix.** `TimeLookup` gives the event, or says that there is none. The leader flags every event whose time is below an earlier one's, as the first release did.
An early event without the flag rules out all before it, and flagged events are read one by one. So are the last 256 of any search.

**Not chosen.** Refusing imports whose times fall would break a documented use, and leave the case of a wrong clock. Always reading every event would make long streams unusable.

**Still open.** In a longer stream the search can miss events that 70ac8b2b stored out of order, which have no flag. Going backward, it can miss a flagged stretch that no probe meets.

**Tests.** `ManyStreamsTest.aReadFromATimeLeavesNothingOutWhereTimesFall` and `aReadFromATimeThatLiesAheadIsRightWhileEventsComeAndGo`.

**Cost.** After one stamp from the future, every event is flagged until that time has come. A search that must read very many of them is refused at its deadline.

**A fault of the fix.** An outside test found the search refused among 250 events of 1 MB, since it read the last 256 whole whatever their size. It now goes on halving until the rest fits a page.
