package io.streamlift.workload.run;

import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.measure.Window;
import io.streamlift.workload.operate.WaveRun;
import io.streamlift.workload.report.Words;
import io.streamlift.workload.traffic.Preloader;
import io.streamlift.workload.traffic.ReadBack;
import io.streamlift.workload.traffic.RunClock;
import io.streamlift.workload.traffic.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps the display's status up to date, on a thread of its own, so that a slow terminal delays no arrival. */
final class Dashboard implements AutoCloseable {
    private static final long PERIOD_MILLIS = 250;
    private static final int HISTORY = 64;

    private final Display display;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("dashboard").daemon().factory());
    private final List<Double> recentP99 = new ArrayList<>();
    private Supplier<List<String>> lines = List::of;
    private long lastLook;

    private Dashboard(Display display) {
        this.display = display;
    }

    static Dashboard start(Display display) {
        Dashboard dashboard = new Dashboard(display);
        var _ = dashboard.thread.scheduleAtFixedRate(dashboard::refresh, 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        return dashboard;
    }

    void showNothing() {
        CompletableFuture.runAsync(
                        () -> {
                            lines = List::of;
                            display.status(List.of());
                        },
                        thread)
                .join();
    }

    void showLoading(Preloader preloader) {
        show(() -> List.of(display.bar(
                "loading", (double) preloader.events() / preloader.totalEvents(), Words.bytes(preloader.bytes()))));
    }

    void showPhase(Stage stage, Phase phase, Window window, Supplier<List<WaveRun>> waves) {
        thread.execute(() -> display.say(describe(phase)));
        show(() -> {
            long now = stage.clock().now();
            double share = (double) (now - window.start()) / (window.end() - window.start());
            List<String> status = new ArrayList<>(waveBars(now, waves.get()));
            Operations recent = stage.recorder().takeRecent();
            Latencies appends = recent.appends();
            double rate = (appends.count() - appends.failed()) / RunClock.seconds(now - lastLook);
            lastLook = now;
            String failed = recent.failed() == 0 ? "" : ", " + Words.count(recent.failed()) + " failed";
            String traffic = Words.count(rate) + " appends/s" + failed;
            boolean held = window.end() - window.start() > RunClock.nanos(phase.seconds());
            status.addFirst(held ? display.text(phase.name(), traffic) : display.bar(phase.name(), share, traffic));
            status.add(latency(appends));
            return status;
        });
    }

    void showWaves(Stage stage, Supplier<List<WaveRun>> waves) {
        show(() -> waveBars(stage.clock().now(), waves.get()));
    }

    void showReading(ReadBack readBack) {
        show(() -> List.of(display.bar("reading", readBack.progress(), Words.count(readBack.events()) + " events")));
    }

    @Override
    public void close() {
        showNothing();
        thread.shutdownNow();
    }

    private void show(Supplier<List<String>> view) {
        thread.execute(() -> lines = view);
    }

    private void refresh() {
        if (display.wantsStatus()) {
            display.status(lines.get());
        }
    }

    private String latency(Latencies appends) {
        if (appends.count() == 0) {
            return display.history("latency", recentP99, "no appends were answered");
        }
        recentP99.add(appends.millisAt(0.99));
        if (recentP99.size() > HISTORY) {
            recentP99.removeFirst();
        }
        String figures = "p50 " + Words.millis(appends.millisAt(0.5)) + ", p99 " + Words.millis(recentP99.getLast());
        return display.history("latency", recentP99, figures);
    }

    private List<String> waveBars(long now, List<WaveRun> waves) {
        return waves.stream()
                .filter(wave -> !wave.isFinished())
                .map(wave -> display.bar(
                        wave.name(),
                        (double) wave.upgraded() / wave.streams(),
                        Words.count(wave.upgraded()) + " streams, "
                                + Words.count(wave.upgraded()
                                        / RunClock.seconds(now - wave.window().start())) + "/s"))
                .toList();
    }

    private static String describe(Phase phase) {
        double hottest =
                phase.hot().stream().mapToDouble(Phase.Hot::appendRate).max().orElse(0);
        double appends = phase.appendRate()
                + phase.hot().stream().mapToDouble(Phase.Hot::appendRate).sum();
        double reads = phase.readRate()
                + phase.hot().stream().mapToDouble(Phase.Hot::readRate).sum();
        int tails = phase.subscriptions()
                + phase.hot().stream().mapToInt(Phase.Hot::subscriptions).sum();
        return "Phase " + phase.name() + ": " + Words.count(appends) + " appends/s"
                + (hottest == 0 ? "" : " (" + Words.count(hottest) + " to one stream)")
                + (reads == 0 ? "" : ", " + Words.count(reads) + " reads/s")
                + (tails == 0 ? "" : ", " + Words.count(tails) + " tails") + ".";
    }
}
