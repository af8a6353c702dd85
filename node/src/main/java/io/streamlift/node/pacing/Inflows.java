package io.streamlift.node.pacing;

import java.util.HashMap;
import java.util.Map;

/** The background work that one shard's peers send it, and how they are to share its floor for repairs. */
final class Inflows {
    /** What all senders together may send for repairs, whatever the strain. */
    static final double REPAIR_FLOOR = 24 << 20;

    private static final double SMOOTHING = 0.1;

    /** A peer counts as a sender for so many ticks after its last work, since it sends in batches. */
    private static final int MEMORY_TICKS = 10;

    private static final class Flow {
        double cost;
        int idleTicks;
    }

    private final Map<Integer, Flow> flows = new HashMap<>();
    private double totalRate;
    private double repairRate = REPAIR_FLOOR;

    void received(int node, double cost) {
        flows.computeIfAbsent(node, _ -> new Flow()).cost += cost;
    }

    /** Returns the most that one sender has sent since the last call. */
    double tick(long elapsedMillis) {
        double total = 0;
        double most = 0;
        for (Flow flow : flows.values()) {
            total += flow.cost;
            most = Math.max(most, flow.cost);
            flow.idleTicks = flow.cost > 0 ? 0 : flow.idleTicks + 1;
            flow.cost = 0;
        }
        flows.values().removeIf(flow -> flow.idleTicks >= MEMORY_TICKS);
        totalRate += SMOOTHING * (total * 1e3 / (double) elapsedMillis - totalRate);
        // It settles where the floor is just used up, so what one sender leaves goes to the others.
        double correction = Math.clamp(1 + SMOOTHING * (1 - totalRate / REPAIR_FLOOR), 0.5, 1 + SMOOTHING);
        repairRate = Math.clamp(repairRate * correction, REPAIR_FLOOR / senders(), REPAIR_FLOOR);
        return most;
    }

    int senders() {
        return Math.max(1, flows.size());
    }

    /** What each sender may send for repairs. */
    double repairRate() {
        return repairRate;
    }
}
