# A restarted node was never ready beside a dead peer

**Found by** an outside test of [the fix for a node that was ready too soon](ready-before-it-has-caught-up.md). 70ac8b2b passes it.

**How it showed.** One node of three died while another restarted. That one caught up and every stream served, but its `/readyz` answered 503 for as long as the peer was dead.

**Cause.** The registry heeds the last report of a node that is down, and nothing but that node's return, retirement or replacement could end it. Nor did anything catch the restarted node up on the dead leader's idle streams, since only a request elects a leader.

**Fix.** If such reports are all that keeps a starting node unready, the registry names the live members of the streams concerned. The node compares its replicas with theirs, as it does after a crash. Wherever it is behind, it has a leader elected and waits until it holds what the peer held (`LeaderlessCatchUp`). Then it has the registry strike it from those reports.

**Not chosen.** Dropping the report once the streams have a live majority would bring the first bug back, because an idle stream stays behind. A scan of the node's own replicas misses the streams that were created while it was away, and would elect a leader for every stream of the dead node.

**Two more cases.** An outside test of this fix found the node ready while behind if that leader had been retired, or had started and crashed again. Both ended its report. A starting node now heeds a retired leader's report too, and a new process inherits the names until it has been through its replicas.

**Tests.** `StatusTest.aNodeCatchesUpAndIsReadyWithoutTheLeaderWhoseEventsItMissed`, and the two tests after it. The rule decides only a status, so no model has it.

**Cost.** Such a start makes each live peer read the states of all its replicas once. The registry has one new answer and one new command, so the fix waits for `cluster finalize`.

**Since then.** It [no longer waits](unready-until-finalized.md).
