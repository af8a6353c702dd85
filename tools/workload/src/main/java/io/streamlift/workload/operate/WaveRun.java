package io.streamlift.workload.operate;

import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.workload.measure.Window;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.traffic.RunClock;
import java.util.ArrayList;
import java.util.List;

/** One wave of the file while it runs, and afterwards. Any thread may read it. */
public final class WaveRun {
    private static final double STEP_SECONDS = 0.25;

    private final String name;
    private final int factor;
    private final Window window;
    private final List<TrafficAtFactor> traffic;
    private final List<Recording.Step> progress = new ArrayList<>();
    private long streams;
    private long lost;
    private boolean finished;

    WaveRun(String name, int factor, long streams, Window window, List<TrafficAtFactor> traffic) {
        this.traffic = traffic;
        this.name = name;
        this.factor = factor;
        this.streams = streams;
        this.window = window;
        progress.add(new Recording.Step(RunClock.seconds(window.start()), 0));
    }

    public String name() {
        return name;
    }

    public Window window() {
        return window;
    }

    public synchronized long streams() {
        return streams;
    }

    public synchronized long upgraded() {
        return progress.getLast().upgraded();
    }

    public synchronized boolean isFinished() {
        return finished;
    }

    public synchronized Recording.Wave toRecording(Recording.Span span) {
        return new Recording.Wave(
                span,
                factor,
                streams,
                lost,
                finished,
                List.copyOf(progress),
                traffic.stream().flatMap(each -> each.bySecond().stream()).toList());
    }

    /** Takes the status of the registry's waves that make up this one. */
    synchronized void update(List<WaveStatus> parts, long now) {
        traffic.forEach(TrafficAtFactor::sample);
        if (parts.stream().allMatch(WaveStatus::counted)) {
            streams = parts.stream().mapToLong(WaveStatus::selected).sum();
        }
        lost = parts.stream().mapToLong(WaveStatus::lost).sum();
        finished = parts.stream().allMatch(part -> part.state() == WaveStatus.State.DONE);
        if (finished) {
            window.endAt(now);
        }
        int size = progress.size();
        if (size > 1 && progress.getLast().at() - progress.get(size - 2).at() < STEP_SECONDS) {
            progress.removeLast();
        }
        progress.add(new Recording.Step(
                RunClock.seconds(now),
                parts.stream().mapToLong(WaveStatus::upgraded).sum()));
    }
}
