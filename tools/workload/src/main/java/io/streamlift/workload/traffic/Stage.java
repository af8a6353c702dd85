package io.streamlift.workload.traffic;

import io.streamlift.workload.check.Checker;
import io.streamlift.workload.check.Violations;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Share;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.measure.Recorder;
import io.streamlift.workload.measure.Sample;
import io.streamlift.workload.measure.Window;
import io.streamlift.workload.report.Words;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;

/** What all parts of one run share once its clock is set. */
public record Stage(
        Workload workload,
        Population population,
        Share share,
        RunClock clock,
        Recorder recorder,
        Checker checker,
        Violations violations,
        Remarks remarks) {

    /** An operation with no final answer after this long has failed. */
    public static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final long PATIENCE_NANOS = PATIENCE.toNanos();

    /** Starts to measure a phase or a wave. */
    public Window openWindow(long start, IntPredicate insideWave) {
        Map<Integer, String> hotNames = new HashMap<>();
        for (Phase phase : workload.phases()) {
            for (Phase.Hot hot : phase.hot()) {
                int stream = population.at(hot.place());
                hotNames.put(stream, population.name(stream).toString());
            }
        }
        Window window = new Window(start, insideWave, hotNames);
        recorder.watch(window);
        return window;
    }

    boolean isOverdue(long scheduledAt, long now) {
        return now - scheduledAt > PATIENCE_NANOS;
    }

    void answered(Sample sample, int stream, long scheduledAt, long now) {
        if (isOverdue(scheduledAt, now)) {
            failed(sample == Sample.CONFLICT ? Sample.APPEND : sample, stream, scheduledAt, "it took too long");
        } else {
            recorder.answered(sample, stream, scheduledAt, now);
        }
    }

    void failed(Sample sample, int stream, long scheduledAt, Object why) {
        recorder.failed(sample, stream, scheduledAt, clock.now());
        remarks.failure(() -> Words.format(
                "at %.3f s, %s of %s: %s",
                RunClock.seconds(scheduledAt),
                sample.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                population.name(stream),
                why));
    }
}
