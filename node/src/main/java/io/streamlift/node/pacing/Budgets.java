package io.streamlift.node.pacing;

import io.streamlift.protocol.cluster.NodeList;
import java.util.HashMap;
import java.util.Map;

/**
 * The token buckets of one shard's background work. Work may go on if its cap has room, and so has one of these:
 *
 * <ul>
 *   <li>the shard's own budget, together with the budget that each of its targets grants;
 *   <li>for a repair, the shard's floor for repairs, together with its share of each target's;
 *   <li>for a wave with a deadline, the floor that meets the deadline, unless a node is slow or holds its clients back.
 * </ul>
 *
 * It is charged to all that apply, so a floor adds nothing while feedback allows more.
 */
final class Budgets {
    static final double UNPACED = 1L << 40;

    /** What another node grants this shard. */
    private static final class Target {
        final TokenBucket budget = new TokenBucket();
        final TokenBucket repairFloor = new TokenBucket();
        double rate = RateController.FIRST;
        double repairRate = RateController.FIRST;
        boolean slow;
    }

    final RateLimits caps = new RateLimits();
    final RepairFloor repairFloor = new RepairFloor();

    private final TokenBucket own = new TokenBucket();
    private final TokenBucket deadlineFloor = new TokenBucket();
    private final Map<Integer, Target> targets = new HashMap<>();
    private double ownRate = 2 * RateController.FIRST;
    private double deadlineRate;
    private boolean paced = true;
    private long refilledNanos;

    Budgets(long nowNanos) {
        refilledNanos = nowNanos;
    }

    void setRates(double ownRate, double deadlineRate) {
        this.ownRate = ownRate;
        this.deadlineRate = deadlineRate;
    }

    /** Without pacing, only caps hold work back. */
    void setPaced(boolean paced) {
        this.paced = paced;
    }

    boolean isPaced() {
        return paced;
    }

    /** Whether an operator has given a deadline, or turned pacing off. */
    boolean isHurried() {
        return !paced || deadlineRate > 0;
    }

    void granted(int node, double rate, double repairRate, boolean slow) {
        Target target = target(node);
        target.rate = rate;
        target.repairRate = repairRate;
        target.slow = slow;
    }

    void refill(long nowNanos) {
        long elapsedNanos = nowNanos - refilledNanos;
        refilledNanos = nowNanos;
        own.refill(paced(ownRate), elapsedNanos);
        caps.refill(elapsedNanos);
        deadlineFloor.refill(deadlineRate, elapsedNanos);
        repairFloor.refill(elapsedNanos);
        for (Target target : targets.values()) {
            target.budget.refill(paced(target.rate), elapsedNanos);
            target.repairFloor.refill(target.repairRate, elapsedNanos);
        }
    }

    boolean hasOwnRoom() {
        return own.isOpen() || (deadlineRate > 0 && deadlineFloor.isOpen());
    }

    boolean hasRoom(Demand demand) {
        boolean byFeedback = own.isOpen();
        boolean byRepair = demand.urgent() && repairFloor.isOpen();
        boolean byDeadline = demand.due() && deadlineRate > 0 && deadlineFloor.isOpen();
        for (int i = 0; i < demand.nodes().size() && (byFeedback || byRepair || byDeadline); i++) {
            Target target = target(demand.nodes().get(i));
            byFeedback &= target.budget.isOpen();
            byRepair &= target.repairFloor.isOpen();
            byDeadline &= !target.slow && target.rate > Pacer.NEXT_TO_NOTHING;
        }
        return (byFeedback || byRepair || byDeadline) && caps.isOpen(demand.job());
    }

    /** A negative cost gives back what was not used. */
    void charge(Demand demand, Cost cost) {
        own.spend(cost.own());
        caps.spend(demand.job(), cost.capped());
        if (demand.urgent()) {
            repairFloor.spend(cost);
        }
        deadlineFloor.spend(demand.due() ? cost.own() : 0);
        for (int i = 0; i < demand.nodes().size(); i++) {
            Target target = target(demand.nodes().get(i));
            target.budget.spend(cost.eachTarget());
            target.repairFloor.spend(demand.urgent() ? cost.eachTarget() : 0);
        }
    }

    /** How often a second such work could go on, if it had the budgets to itself. */
    double timesPerSecond(Demand demand, Cost cost) {
        double byFeedback = paced(ownRate) / cost.own();
        double byRepair = demand.urgent() ? repairFloor.rate() / cost.repair() : 0;
        for (int i = 0; i < demand.nodes().size(); i++) {
            Target target = target(demand.nodes().get(i));
            byFeedback = Math.min(byFeedback, paced(target.rate) / cost.eachTarget());
            byRepair = Math.min(byRepair, target.repairRate / cost.eachTarget());
        }
        double allowed = Math.max(byFeedback, demand.due() ? deadlineRate / cost.own() : byRepair);
        return Math.min(allowed, caps.rateOf(demand.job()) / cost.capped());
    }

    /** Whether one of the nodes grants less than this share of what the shard could send it. */
    boolean grantsLessThan(double share, NodeList nodes) {
        return paced && !nodes.all(node -> target(node).rate >= share * ownRate / 2);
    }

    /** What all work together may take in a second. */
    double totalRate() {
        return Math.min(Math.max(paced(ownRate), deadlineRate), caps.totalRate());
    }

    private double paced(double rate) {
        return paced ? rate : UNPACED;
    }

    private Target target(int node) {
        return targets.computeIfAbsent(node, _ -> new Target());
    }
}
