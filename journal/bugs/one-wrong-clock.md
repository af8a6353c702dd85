# One wrong clock deleted unexpired events, or had a retry stored twice

**Found by.** The outside review of `90fe847`.

**What.** At factor 3, with a limit of 90 days, a node that booted a year fast freed events that were a minute old. A leader that was a year slow acknowledged events that vanished when it was corrected.
A step of one second's length hid events for as long as the leader stayed awake, and the next change of retention deleted them. A clock three minutes off had a retry stored twice after a failover. The cluster was "healthy" throughout.

**Cause.** Each node stamped events, judged their age and chose which ids to load by its own clock. `Keeper` also remembered what had expired after the clock had gone back.

**Fix.** The clocks vote, and a node carries the result forward on its monotonic clock ([retention.md](../../docs/guide/retention.md#time); `ClockAgreement`, `ClockSync`, `IntervalClock`). The result is an interval, as in Spanner's TrueTime: events are stamped
by its late end and judged by its early end. Ids are loaded back to the slowest time that the node, its last process or a peer has lately stamped by. A node that is far off is shown as `wrong_clock`.
The simulator and the fault runs no longer excuse a duplicate under any clock, or an early expiry under one. The models in `testing/spec/` have no time of day, and are unchanged.

**Not chosen.** Comparing with the registry's clock alone fails when a member shares a machine with the node. Always loading ids by the log's own stamps needs no clock, but reads history for every append to an idle stream, and freezes one whose last chunk is damaged.

**Tests.** `AgreedTimeTest`, `BriefStepTest`, `ClocksTest`.

**Cost.** One more registry command a second from each node, eight bytes in each frame between nodes, and a longer answer to a boot. Old directories open as before. Nothing is freed by age for 240 s after a node starts.
A frame that arrives late cannot be told from a slow peer's, so it puts off the freeing of space by its delay; the simulator therefore waits for the last delayed message before it begins to time that.
When a node restarts after the registry has, the first append to each of its streams within 240 s reads the ids of the last chunks, and is refused if those are damaged.

**The first version lost events to one machine's clock in two ways.** A node that shares that clock with the registry's leader gets no agreement in a cluster of three. It went by the last answer alone, and so by the wrong clock once the other nodes fell silent.
Its interval now only widens until there is an agreement. And a change of retention made final what such a node hid. That change is now refused until the clocks have agreed once, which takes three of them. `AgreedTimeTest` has both.

**What remains.** If most of the clocks are wrong together, as when every process runs on one machine, nothing can tell. A node that boots alone on the machine of the registry's leader has [its own entry](lone-node-trusts-one-clock.md). An event can still expire late: see the [limits](../../docs/guide/retention.md#limits).
A peer's stamping time is passed on for one hop only. So a retry could be stored twice if most clocks step forward for good, a leader misses that for over 240 s, and its event reaches the next leader only through a third node.
