package io.streamlift.node.pacing;

import java.util.HashMap;
import java.util.Map;

/** The background work that one shard's peers send it, and how they are to share what it takes whatever the strain. */
final class Inflows {
    /** What all senders together may send for repairs. */
    static final double REPAIR_FLOOR = 40 << 20;
    /** The same for waves. Repairs count against it, and so leave them only the least. */
    static final double WAVE_FLOOR = 16 << 20;

    private static final double LEAST_FOR_WAVES = 2 << 20;

    private static final double SMOOTHING = 0.5;
    private static final double GAIN = 0.4;
    /** A peer counts as a sender for so many steps after its last work, since it sends in batches. */
    private static final int MEMORY_STEPS = 4;

    private static final class Flow {
        double cost;
        int idleSteps;
    }

    private final Map<Integer, Flow> flows = new HashMap<>();
    private double totalRate;
    private double repairRate = REPAIR_FLOOR;
    private double waveRate = RateController.FLOOR;

    void received(int node, double cost) {
        flows.computeIfAbsent(node, _ -> new Flow()).cost += cost;
    }

    /** Returns the most that one sender has sent since the last call, when each was granted that rate for waves. */
    double step(long elapsedMillis, double grantedRate) {
        double seconds = (double) elapsedMillis / 1e3;
        double ungrantedRate = 0;
        double total = 0;
        double most = 0;
        for (Flow flow : flows.values()) {
            total += flow.cost;
            ungrantedRate += Math.max(0, flow.cost / seconds - grantedRate);
            most = Math.max(most, flow.cost);
            flow.idleSteps = flow.cost > 0 ? 0 : flow.idleSteps + 1;
            flow.cost = 0;
        }
        flows.values().removeIf(flow -> flow.idleSteps >= MEMORY_STEPS);

        totalRate += SMOOTHING * (total / seconds - totalRate);
        repairRate = corrected(repairRate, REPAIR_FLOOR, REPAIR_FLOOR);
        // Only work that came without a grant may take a sender below an equal share, or a fast wave would wind its own
        // floor down.
        double leastForWaves = Math.max(LEAST_FOR_WAVES, WAVE_FLOOR - ungrantedRate);
        waveRate = Math.min(RateController.FLOOR, corrected(waveRate, WAVE_FLOOR, leastForWaves));
        return most;
    }

    /** A sender's share settles where the floor is just used up, so what one leaves goes to the others. */
    private double corrected(double share, double floor, double least) {
        double correction = Math.max(0.5, 1 + GAIN * (1 - totalRate / floor));
        return Math.clamp(share * correction, least / Math.max(1, flows.size()), floor);
    }

    /** What each sender may send for repairs. */
    double repairRate() {
        return repairRate;
    }

    /** The same for waves. */
    double waveRate() {
        return waveRate;
    }
}
