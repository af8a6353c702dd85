package io.streamlift.compare.drive;

import io.streamlift.workload.format.Phase;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Tally;
import io.streamlift.workload.measure.Window;
import io.streamlift.workload.report.JsonReport;
import io.streamlift.workload.traffic.RunClock;
import java.math.BigDecimal;

/**
 * What was measured in one stretch of load. An append belongs to the time for which it was scheduled, and its latency
 * runs from then.
 *
 * @param senderLagP99Ms how late appends were handed to the client, which is part of their latency
 */
public record Stretch(
        String name,
        long offeredPerSecond,
        double seconds,
        long appends,
        long failed,
        BigDecimal p50Ms,
        BigDecimal p99Ms,
        BigDecimal p999Ms,
        BigDecimal maxMs,
        BigDecimal senderLagP99Ms,
        double serverCpuSeconds,
        long appendsPerServerCpuSecond) {

    static Stretch of(Phase phase, Window window, double cpuSeconds) {
        Tally tally = window.tally();
        Latencies appends = tally.all().appends();
        return new Stretch(
                phase.name(),
                Math.round(phase.appendRate()),
                Math.round(1000 * RunClock.seconds(window.end() - window.start())) / 1000.0,
                tally.acknowledged(),
                appends.failed(),
                JsonReport.number(appends.millisAt(0.5)),
                JsonReport.number(appends.millisAt(0.99)),
                JsonReport.number(appends.millisAt(0.999)),
                JsonReport.number(appends.millisAt(1)),
                JsonReport.number(tally.all().lag().millisAt(0.99)),
                Math.round(100 * cpuSeconds) / 100.0,
                cpuSeconds == 0 ? 0 : Math.round(tally.acknowledged() / cpuSeconds));
    }

    public boolean isWithin(double p99Millis) {
        return p99Ms.doubleValue() <= p99Millis;
    }
}
