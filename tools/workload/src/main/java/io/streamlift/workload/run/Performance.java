package io.streamlift.workload.run;

import io.streamlift.workload.check.Check;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Action;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.measure.Window;
import io.streamlift.workload.operate.Desk;
import io.streamlift.workload.operate.Operator;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.report.Verdict;
import io.streamlift.workload.report.Words;
import io.streamlift.workload.schedule.Schedule;
import io.streamlift.workload.traffic.Connections;
import io.streamlift.workload.traffic.FeedFollower;
import io.streamlift.workload.traffic.ReadBack;
import io.streamlift.workload.traffic.RunClock;
import io.streamlift.workload.traffic.Stage;
import io.streamlift.workload.traffic.Subscribers;
import io.streamlift.workload.traffic.Traffic;
import io.streamlift.workload.usage.Monitor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The timed part of a run and its aftermath. The calling thread is the one that starts every arrival. */
final class Performance {
    private final Stage stage;
    private final Connections connections;
    private final boolean holdPhases;
    private final Subscribers subscribers;
    private final Traffic traffic;
    private final Schedule schedule;
    private final Operator operator;
    private final List<Window> phaseWindows = new ArrayList<>();
    private final @Nullable FeedFollower follower;
    private long endedAt;

    Performance(Stage stage, Connections connections, Desk desk, Plan plan) {
        this.stage = stage;
        this.connections = connections;
        this.holdPhases = plan.holdPhases();
        this.subscribers = new Subscribers(stage, connections, plan.clients().tailsFromStart());
        this.traffic = new Traffic(stage, connections, subscribers);
        this.schedule = new Schedule(stage.workload().seed(), stage.population(), traffic);
        this.operator = new Operator(stage, desk, schedule::streams);
        this.follower = plan.clients().followsFeed() ? new FeedFollower(stage, connections) : null;
    }

    /** Plays the phases, and returns when every action has finished and every request has been answered. */
    void play(Display display, Dashboard dashboard) {
        IntPredicate inAnyWave = inAnyWave();
        double nominalStart = 0;
        long start = 0;
        for (Phase phase : stage.workload().phases()) {
            Window window = stage.openWindow(start, inAnyWave);
            window.endAt(start + RunClock.nanos(phase.seconds()));
            phaseWindows.add(window);
            operator.begin(phase, nominalStart, start);
            stage.clock().sleepUntil(start);
            dashboard.showPhase(stage, phase, window, operator::waves);
            subscribers.cut(phase.reconnectShare());
            offer(phase, start, window.end());
            while (holdPhases && operator.isBusy() && window.end() - start < Operator.PATIENCE_NANOS) {
                long from = window.end();
                window.endAt(from + RunClock.SECOND);
                offer(phase, from, window.end());
            }
            nominalStart += phase.seconds();
            start = window.end();
        }
        stage.clock().sleepUntil(start);
        if (operator.isBusy()) {
            display.say("The phases are over. Waiting for unfinished actions.");
        }
        dashboard.showWaves(stage, operator::waves);
        operator.finish();
        endedAt = stage.clock().now();
        // A read of many pages may take the whole patience for each.
        if (!stage.clock().await(traffic::isIdle, endedAt + Operator.PATIENCE_NANOS)) {
            stage.violations().add(Check.PROGRESS, "the client left some requests without any answer");
        }
        dashboard.showNothing();
        Map<String, Long> counters = connections.counters();
        if (!counters.isEmpty()) {
            display.say("The clients counted "
                    + counters.entrySet().stream()
                            .map(each -> Words.count(each.getValue()) + " "
                                    + each.getKey().replace("_total", "").replace('_', ' '))
                            .collect(Collectors.joining(", "))
                    + ".");
        }
    }

    Verdict readBack(double sampledShare, Display display, Dashboard dashboard) {
        if (follower != null) {
            finishFeed(follower, display);
        }
        display.say(
                sampledShare < 1
                        ? "Reading back what was written, and a sample of the rest."
                        : "Reading back every event.");
        ReadBack readBack = new ReadBack(stage, connections, schedule.streams(), sampledShare, operator.destroyed());
        dashboard.showReading(readBack);
        Verdict verdict = readBack.run(subscribers);
        dashboard.showNothing();
        return verdict;
    }

    /** To be called once the monitor is closed. Closes the recorder. */
    Recording recording(Recording.Setup setup, Monitor monitor, Verdict verdict) {
        stage.recorder().close();
        List<Recording.Span> phases = new ArrayList<>();
        for (Phase phase : stage.workload().phases()) {
            phases.add(span(phase.name(), phase.timed(), phaseWindows.get(phases.size()), monitor));
        }
        List<Recording.Wave> waves = operator.waves().stream()
                .map(wave -> wave.toRecording(span(wave.name(), true, wave.window(), monitor)))
                .toList();
        return new Recording(
                setup,
                phases,
                waves,
                stage.recorder().timeline(),
                operator.happenings(),
                subscribers.summary(),
                verdict);
    }

    /** Says how far behind the group was, and then times another that catches up with the whole run. */
    private void finishFeed(FeedFollower live, Display display) {
        try (live) {
            live.awaitAll(schedule.streams());
        }
        display.say("The feed's group was given " + live.totals() + ".");
        for (int i = 0; i < phaseWindows.size(); i++) {
            display.say("The feed's lag in the phase '"
                    + stage.workload().phases().get(i).name() + "': " + live.lagIn(phaseWindows.get(i)) + ".");
        }
        operator.waves()
                .forEach(wave ->
                        display.say("The feed's lag in " + wave.name() + ": " + live.lagIn(wave.window()) + "."));
        try (FeedFollower late = new FeedFollower(stage, connections)) {
            late.awaitAll(schedule.streams());
            display.say("A new group caught up with " + late.totals() + ".");
        }
    }

    private void offer(Phase phase, long from, long until) {
        traffic.offer(phase, () -> schedule.play(phase, from, until));
    }

    private Recording.Span span(String name, boolean timed, Window window, Monitor monitor) {
        double start = RunClock.seconds(window.start());
        double end = RunClock.seconds(Math.min(window.end(), endedAt));
        return new Recording.Span(
                name,
                timed,
                start,
                end,
                window.tally().finish(monitor.bareTripsBetween(start, end)),
                monitor.between(start, end),
                monitor.machineBetween(start, end),
                List.of(window.tally().all().lag().millisAt(0.99)));
    }

    /** A phase counts a stream as inside if any wave selects it, sooner or later, so that phases can be compared. */
    private IntPredicate inAnyWave() {
        IntPredicate inside = _ -> false;
        for (Action.Wave wave : stage.workload().waves()) {
            int from = stage.population().portion(wave.low());
            int end = stage.population().portion(wave.high());
            inside = inside.or(stream -> stream >= from && stream < end);
        }
        return inside;
    }
}
