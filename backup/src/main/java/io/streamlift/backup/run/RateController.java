package io.streamlift.backup.run;

import io.streamlift.protocol.registry.Timeline;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses a transfer's rate, in bytes a second, from the cluster's append latency, as a wave does. The rate rises while the 99th
 * percentile stays near its baseline from before the transfer, and falls when it does not. If the latency stays high with the rate at its
 * floor, the transfer is not the cause, and that latency becomes the baseline.
 */
final class RateController {
    private static final double FLOOR_PER_NODE = 1 << 20;
    private static final double FIRST_PER_NODE = 4 << 20;

    /** What may be added to the baseline: the same margins as a wave's. */
    private static final double MARGIN_MICROS = 1_500;

    private static final double MARGIN_SHARE = 0.2;
    private static final double RISE = 1.2;
    private static final double FALL = 0.6;

    /** The rate stays within this factor of what is used, or a cut would take many seconds to bite. */
    private static final double HEADROOM = 2;

    private static final int IDLE_SECONDS = 3;
    private static final int RELEARN_SECONDS = 10;

    private final double floor;
    private final List<Timeline.Point> nearFloor = new ArrayList<>();
    private double baselineMicros;
    private double rate;

    /** Takes the seconds before the transfer, oldest first. With no appends to spare, it starts with no limit. */
    RateController(int nodes, List<Timeline.Point> before) {
        floor = nodes * FLOOR_PER_NODE;
        baselineMicros = baselineOf(before);
        boolean idle = before.reversed().stream().limit(IDLE_SECONDS).allMatch(second -> second.appends() == 0);
        rate = idle ? Double.POSITIVE_INFINITY : nodes * FIRST_PER_NODE;
    }

    double rate() {
        return rate;
    }

    /** Takes one second of the cluster's activity, and the rate that the transfer reached in it. */
    void observe(Timeline.Point second, double usedRate) {
        double allowedMicros = baselineMicros + Math.max(MARGIN_MICROS, MARGIN_SHARE * baselineMicros);
        if (second.appends() == 0 || second.p99Micros() <= allowedMicros) {
            rate = second.appends() == 0
                    ? rate * HEADROOM
                    : Math.max(floor, Math.min(rate * RISE, usedRate * HEADROOM));
        } else {
            rate = Math.max(floor, FALL * Math.min(rate, usedRate));
        }
        relearnNearFloor(second);
    }

    private void relearnNearFloor(Timeline.Point second) {
        if (rate > HEADROOM * floor) {
            nearFloor.clear();
            return;
        }
        nearFloor.add(second);
        if (nearFloor.size() == RELEARN_SECONDS) {
            baselineMicros = baselineOf(nearFloor);
            nearFloor.clear();
        }
    }

    /** The upper quartile of the seconds' 99th percentiles. Noise alone passes the median often enough to hold the rate at its floor. */
    private static double baselineOf(List<Timeline.Point> seconds) {
        int[] sorted = seconds.stream()
                .filter(second -> second.appends() > 0)
                .mapToInt(Timeline.Point::p99Micros)
                .sorted()
                .toArray();
        return sorted.length == 0 ? 0 : sorted[3 * (sorted.length - 1) / 4];
    }
}
