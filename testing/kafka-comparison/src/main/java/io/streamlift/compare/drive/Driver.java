package io.streamlift.compare.drive;

import io.streamlift.protocol.stream.Event;
import io.streamlift.workload.check.Checker;
import io.streamlift.workload.check.Violations;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Payloads;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Share;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.measure.Recorder;
import io.streamlift.workload.measure.Window;
import io.streamlift.workload.report.Words;
import io.streamlift.workload.traffic.Remarks;
import io.streamlift.workload.traffic.RunClock;
import io.streamlift.workload.traffic.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** Loads a store, plays stretches of open-loop appends on it, and holds what it reads back against every answer. */
public final class Driver {
    public static final int LANES = 4;
    private static final int LOADS_IN_FLIGHT = 4096;

    private final Store store;
    private final Display display;
    private final Workload workload;
    private final Population population;
    private final Payloads payloads;
    private final Violations violations = new Violations();
    private final Remarks remarks = new Remarks();
    private final RunClock clock = new RunClock();
    private final Checker checker;
    private final List<Stretch> played = new ArrayList<>();

    /**
     * How a run came out.
     *
     * @param problems broken promises and failed appends
     */
    public record Outcome(List<String> problems, long eventsReadBack, List<Stretch> stretches) {}

    public Driver(Store store, Workload workload, Display display) {
        this.store = store;
        this.display = display;
        this.workload = workload;
        this.population = new Population(workload, 1);
        this.payloads = new Payloads(workload);
        this.checker = new Checker(population, payloads, Share.WHOLE, violations);
    }

    public void load() {
        Semaphore room = new Semaphore(LOADS_IN_FLIGHT);
        AtomicReference<Throwable> failure = new AtomicReference<>();
        for (int next = 0; next < population.size() && failure.get() == null; next++) {
            int stream = next;
            List<Event> history = IntStream.range(0, population.historyOf(stream))
                    .mapToObj(position -> payloads.event(stream, position))
                    .toList();
            room.acquireUninterruptibly();
            var _ = store.load(stream, history).whenComplete((_, error) -> {
                failure.compareAndSet(null, error);
                room.release();
            });
        }
        room.acquireUninterruptibly(LOADS_IN_FLIGHT);
        if (failure.get() != null) {
            throw new IllegalStateException("cannot load the streams: " + failure.get(), failure.get());
        }
        display.say("Loaded " + Words.count(population.size()) + " streams at factor " + workload.factor() + ".");
    }

    /** Plays the phase and waits for its last answer, so that no backlog is left to the next. */
    public Stretch play(Phase phase) {
        return play(List.of(phase), Map.of()).getFirst();
    }

    /** Plays the phases with no gap. One that has a change lasts as long as that does. */
    public List<Stretch> play(List<Phase> phases, Map<Phase, Runnable> changes) {
        List<Window> windows = new ArrayList<>();
        List<Double> cpuSeconds = new ArrayList<>();
        try (Recorder recorder = Recorder.start();
                Lanes lanes = new Lanes(
                        new Stage(workload, population, Share.WHOLE, clock, recorder, checker, violations, remarks),
                        store,
                        workload.seed() + played.size())) {
            for (Phase phase : phases) {
                Window window = new Window(lanes.sentUntil(), _ -> true, Map.of());
                recorder.watch(window);
                windows.add(window);
                cpuSeconds.add(store.cpuSeconds());
                Runnable change = changes.get(phase);
                if (change == null) {
                    lanes.play(phase);
                } else {
                    lanes.playDuring(change, phase);
                }
                window.endAt(lanes.sentUntil());
            }
            lanes.awaitAnswers();
            cpuSeconds.add(store.cpuSeconds());
        }
        List<Stretch> stretches = IntStream.range(0, phases.size())
                .mapToObj(i -> Stretch.of(phases.get(i), windows.get(i), cpuSeconds.get(i + 1) - cpuSeconds.get(i)))
                .toList();
        stretches.forEach(this::announce);
        played.addAll(stretches);
        return stretches;
    }

    /** Reads back every event of every stream. */
    public Outcome check() {
        long[] ends = new long[population.size()];
        store.readBack((stream, event) -> checker.stored(stream, ends[stream]++, event));
        for (int stream = 0; stream < ends.length; stream++) {
            checker.storedEnd(stream, ends[stream]);
        }
        checker.finish();
        List<String> problems = new ArrayList<>();
        violations.findings().forEach(finding -> problems.addAll(finding.examples()));
        remarks.omissions().forEach(omission -> problems.add("failed: " + omission));
        long events = Arrays.stream(ends).sum();
        display.say("Read back " + Words.count(events) + " events. "
                + (problems.isEmpty() ? "Every check holds." : "FAILED: " + problems));
        return new Outcome(problems, events, List.copyOf(played));
    }

    private void announce(Stretch stretch) {
        display.say(Words.format(
                "  %-6s %,9d/s for %4.1f s: p50 %s, p99 %s, %,d appends per CPU-second",
                stretch.name(),
                stretch.offeredPerSecond(),
                stretch.seconds(),
                Words.millis(stretch.p50Ms().doubleValue()),
                Words.millis(stretch.p99Ms().doubleValue()),
                stretch.appendsPerServerCpuSecond()));
    }
}
