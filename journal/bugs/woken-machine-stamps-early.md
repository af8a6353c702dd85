# A machine that woke from a suspension stamped events early, and they expired young

**Found by.** A tester who attacked the fix for [one wrong machine](../one-wrong-machine.md).

**How it showed.** A virtual machine was paused for 50 s with both its clocks. An append that reached it just after it woke was stamped 50 s early, and so was hidden and freed 50 s before its age limit.

**Cause.** Nothing on such a machine shows that time has passed. The node learnt it from the next pong or agreement, and stamped by the old time until then.

**Fix.** An append is stamped only after a peer has answered a ping that left after the append arrived, and has not shown a later time (`TimeCheck`). One ping to each of a few peers serves all the appends of a turn.
If a peer is ahead, the node waits until a second machine settles who is right. If none does within half a second, it stamps by the later time, which can only keep the event longer.
If no peer answers, the registry's next answer will do. Silence will not, as long as the registry has a peer for up: the first fix gave up after a second, and a machine's network can return later than that.
That in turn froze a stream whose only other live member had had no agreement, while the registry was down, as another tester found. Such a peer's answer now does once no better one is within reach (`withoutTheRegistryAMajorityTakesAppendsThoughItsOnlyOtherMemberHasHadNoAgreement`).
The check is made for streams without an age limit too, since one may be set later.

**Test.** `OneWrongClockTest.whatAMachineStampsAsItWakesFromAPauseOfBothItsClocksDoesNotExpireEarly` and `aMachineWhoseNetworkReturnsSecondsAfterItWakesTakesSilenceForNoAnswer`. Seven older tests needed an append to be in a log at an exact moment. They now wait for that (`Door.appendUntilWritten`), and assert the same.

**Cost.** Every append takes one more round trip between nodes. With `bin/streamlift bench` on the first form of the fix, three runs each, the append p50 at factor 3 went from 1.53 to 1.82 ms, and the appends per server CPU-second from 2,199 to 1,847.
While no peer answers, though the registry has one for up, each append waits for half a second to a second. That lasts five seconds after the death of the last peer, and as long as a node is cut off from all its peers or its only peer keeps stalling. Pings and pongs are some bytes longer.

**Two holes in that fix** were closed later: [guests of one host vouched for each other](woken-machines-vouch-for-each-other.md), and [a peer with no agreement passed any time](peer-with-no-agreement-passes-any-time.md).

**Not covered** (`ClockIssues`). Machines that wake and reach only each other, or only a registry that stood still with them, stamp early. All that they hear is what they would hear in an ordinary partition, through which a stream with a majority must serve.
Nor can the stamp be mended afterwards in general: if they crash before they hear another machine, their logs are those of an event that was really appended before the suspension. Dating events anew when the node does live to learn of the gap was not tried.

**Later.** [Ages without a time of day](../ages.md) removed the cause, and what was still open here. `ManyWrongClocksTest` and `AgreedTimeTest` have the cases.
