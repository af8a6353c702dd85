# Machines that woke together vouched for each other's time

**Found by.** A tester who attacked the fix for [a machine that stamps early as it wakes](woken-machine-stamps-early.md).

**How it showed.** Two nodes of five were suspended for 25 s with both their clocks, as the guests of one host are. Appends that waited in a socket were acknowledged as they woke, stamped 25 s early, and hidden that much too soon. The network was sound.

**Cause.** The check of the time passed on the first answer that was not ahead, and the other guest answered first.

**Fix.** It now passes once a majority of the running nodes has shown no later time, counting the node itself. If fewer are within reach, all of those must have (`Peers.confirmedTimeQuestion`).
Requiring the majority in any case would stop a stream whose own quorum is on the small side of a partition.

**Test.** `WokenMachineTest.guestsOfOneHostDoNotVouchForEachOtherWhileOthersAreWithinReach`. `aStreamServesOnTheSmallSideOfAPartition` holds the other side.

**A bug that the fix caused,** which another tester found. A peer behind a link with a steady delay is never down, so appends waited for it, and failed once the delay was over two seconds.
A peer that takes over 250 ms to answer is now waited for only if it is ahead, or if no other answers sooner (`norDoesItWaitForNodesThatAreFarAway`). The simulator's wires can now lag.

**A second one,** which `ThousandNodesTest` found. Each of a thousand nodes asked five hundred others. Four peers now do in any cluster, so five or more guests of one host can still vouch for each other.

**Cost.** Nothing in a cluster of up to three nodes. In a larger one, each turn with an append pings half of the nodes and one more, up to five, where it pinged two, and waits for the slowest but one of them.
When most nodes fall silent at once, appends wait for 0.6 s, once.
It was timed only [together with all other fixes](../baseline.md#what-the-fixes-of-correctness-cost).

**Not covered.** If the guests' network returns more than 0.6 s after they do, or all other nodes are over 250 ms away, they still stamp early (`ClockIssues`).

**Later.** [Ages without a time of day](../ages.md) removed the cause, and what was still open here. `ManyWrongClocksTest` and `AgreedTimeTest` have the cases.
