# A node that booted alone trusted one machine's clock

**How it showed.** Every node was down, and one booted on the machine of the registry's leader, whose clock was a year slow. It acknowledged an event in a stream with a limit of 90 days, which vanished when the others started. With a fast clock it hid young events.

**Cause.** Without an agreement a node goes by all the clocks that it has heard of. Here that was one clock, heard twice.

**Fix.** The registry's answer says whether its time rests on more than one machine: three clocks have been heard, or two that are far apart, or the leader's clock told the agreed time and has run on without a jump or a gap.
Until a node has had such an answer it refuses appends, reads, tails and changes of retention for streams that have an age limit, and refuses to set one. The models have no time of day.

**Tests.** `AgreedTimeTest.norDoesItStampOrHideByIt`, and `aNodeThatBootsAloneGoesByARegistryThatHasKeptTheAgreedTime` for the case that must not be refused.

**Cost.** After the registry and all nodes have been down, streams with an age limit wait for a second node to start, or for the others to be retired. The registry's answer is a byte longer.

**The first fix left streams without an age limit out.** Such a node stamped their events by that clock, and they expired early under a limit that was set later. Its developer found that by reading.
The node now stamps by no earlier time than the one that [the registry has carried](slow-clock-after-a-boot.md). That alone was not enough: after an outage of the registry, a clock that is slow by the length of the outage looks right.
So unless the registry has carried the time without a gap, the node refuses every append until a second clock has been heard.
The tests are `AgreedTimeTest.whatANodeStoresAloneBesideTheRegistryDoesNotExpireEarlyUnderALaterLimit` and `norAfterAnOutageOfTheRegistry`.
The cost is that after the registry and all nodes have been down, streams at factor 1 take no appends until a second node has started (`FrozenStreamIssues`). A cluster of one node is exempt.
A clock that falls behind with no jump, as in a suspended machine, still goes unseen while no other node is up. It is then the only clock, and so most of them.

**A suspicion, settled by reading.** A change of limits does not carry what one leader hid by age over to the next. It need not: the leader that makes the change first searches by its own time, and records what it finds as gone.
No unexpired event can vanish that way. One can come back only if it lies between the two leaders' times, as it could after any failover.
