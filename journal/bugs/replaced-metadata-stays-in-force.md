# Replaced metadata put its limits in force after its successor was confirmed

**Found by.** A tester who attacked the clients and connectors.

**How it showed.** With no fault, in 8 of 300 tries. Over gRPC, one caller set `$maxCount` to 2, and another then set it to 500 and was told OK. The metadata said 500, but the stream kept two events, for good.

**Cause.** Setting metadata is an append and then a change of limits. The node checked once that its metadata was the latest, and the change then went on top of whatever it found.

**Fix.** The node reads the record's epoch first, then checks that its metadata is the latest, and makes the change in that epoch only (`Keeper.truncateAndLimitIf`). If the epoch has passed, it begins again.
Later metadata always takes an epoch of its own after it is stored, so it either shuts the earlier change out or lands after it.

**The first fix missed a case**, which a tester of that fix found. A set that had itself been replaced by a third took no epoch, and was told OK if its limits happened to be in force. The first's tighter limit then landed. It now takes an epoch too.

**Tests.** `MetadataTest.aSetThatIsOvertakenLeavesTheLaterLimitsInForce` and `itTakesANewEpochEvenSo`, and `RetainTest.aChangeForOneEpochIsMadeInNoOther`.

**Cost.** The client has one more public method. Setting metadata takes as many round trips as before.
