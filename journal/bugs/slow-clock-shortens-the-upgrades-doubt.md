# A slow clock let an expired event show after the upgrade

**Found by** a review of the faults that the manual admits. It was reproduced only in a unit test.

**How it showed.** A node of fc342921 had crashed, and a clock was then slow by less than the outage. An event that was due during the outage was not [in doubt](doubts-after-the-upgrade.md), so it could be shown.

**Cause.** The doubt ended at the earlier of the registry's time of day and the node's, so that a fast clock would cause no refusals.

**Fix.** It ends at the later. Two clocks cannot say which of them is wrong, and only one of the two mistakes is a wrong answer. The node goes on comparing them, so the refusals end once a fast clock is set right.
A node's clock prolongs the doubt only at its first start, and not if the registry's bound shows a stop in the right order. Otherwise a clock that jumped months later would have old events refused.

A majority of clocks would spare the refusals too. But the upgrade runs at the second cluster version, in which no message tells a node the others' clocks.

**Tests.** `UpgradeDoubtsTest.aClockThatIsSlowByLessThanTheOutageEndsNoDoubt`, and the case after it.

**Cost.** While a clock stays fast that was fast at the upgrade, reads of the old events that it calls expired are refused.

**What remains.** A slow registry goes unnoticed by a node that is as slow, or that starts or restarts later, when nothing is left to compare. So does one that is slow by the length of the outage, to within 5 s.
