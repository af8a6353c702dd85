# A hot stream stood still when it changed its leader

**Found by** a run at full size, and traced by an outside test of the system's limits, by a model.

**How it showed.** A stream with 4,000 appends a second and 900,000 recent ids stored almost nothing for 6 to 9 s after a wave had promoted it on crowded hosts. About 17,000 of its appends were refused, and 600 to 1,000 of other streams. It also stood still for 2.7 to 5.7 s when its former leader returned.

**Cause.** The stream was handed to a member that had yet to read its recent ids. A load that was under way was thrown away at that moment, and the old leader dropped its table. The waiting appends then had the node cut every client's window.

**Fix.** [A handover takes two steps](../handover-in-two-steps.md). Loads and tables outlive a change of role, every follower of a hot stream keeps the ids, and waiting appends are deferred.

**Test.** `HeirsTest` has a case for each kind of handover, for an heir that never gets ready, for a failover, for the window, and for cluster version 4. `HotHandoverTest` expected the third member to hold no ids, and now expects it to.

**Cost.** Two new messages between nodes, from cluster version 5 on. A third copy of a hot stream's ids. A node that leads a hot stream may take 3 s longer to stop, and a move of one some seconds longer.
