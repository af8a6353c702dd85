package io.streamlift.workload.operate;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.workload.check.Check;
import io.streamlift.workload.format.Action;
import io.streamlift.workload.format.Decimals;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.measure.Factors;
import io.streamlift.workload.measure.Window;
import io.streamlift.workload.report.Words;
import io.streamlift.workload.traffic.RunClock;
import io.streamlift.workload.traffic.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Runs the file's waves. Each is up to two in the registry: the part that must go onto the added nodes, and the rest.
 * The leading runner submits them in the file's order, and so the others can tell which is which by counting.
 */
final class Waves {
    private static final int SPOT_CHECKS = 50;

    /** How long the other runners wait for the leading one to submit a wave. It may first wait for added nodes. */
    private static final long SUBMISSION_NANOS = Operator.NEWCOMERS_NANOS + Stage.PATIENCE.toNanos();

    private final Stage stage;
    private final Desk desk;
    private final IntSupplier streams;
    private final List<WaveRun> runs = new CopyOnWriteArrayList<>();
    private int prepared;

    /** Completes, once the latest wave has been submitted, with the number of parts that there are so far. */
    private CompletableFuture<Integer> submitted = CompletableFuture.completedFuture(0);

    private record Part(int from, int toExclusive, boolean ontoAdded) {}

    Waves(Stage stage, Desk desk, IntSupplier streams) {
        this.stage = stage;
        this.desk = desk;
        this.streams = streams;
    }

    List<WaveRun> all() {
        return runs.stream()
                .sorted(Comparator.comparing(run -> run.name().length() + run.name()))
                .toList();
    }

    /** Takes the wave's place in the order, and returns the work to run at its time. */
    Runnable prepare(Action.Wave wave, long at, CompletableFuture<List<String>> added) {
        int number = ++prepared;
        CompletableFuture<Integer> earlier = submitted;
        CompletableFuture<Integer> done = new CompletableFuture<>();
        submitted = done;
        Population population = stage.population();
        int from = population.portion(wave.low());
        AtomicInteger end = new AtomicInteger(population.portion(wave.high()));
        // Opened ahead of time, so that no operation is filed before there is a window for it.
        Window window = stage.openWindow(at, stream -> stream >= from && stream < end.get());
        return () -> {
            if (wave.high() == 1) {
                end.set(streams.getAsInt());
            }
            int cut = from + Decimals.times(end.get() - from, wave.newNodeShare());
            List<Part> parts = Stream.of(new Part(from, cut, true), new Part(cut, end.get(), false))
                    .filter(part -> part.from < part.toExclusive)
                    .toList();
            WaveRun run = new WaveRun(
                    "wave " + number,
                    wave.factor(),
                    end.get() - from,
                    window,
                    Stream.of(true, false)
                            .map(hot -> new TrafficAtFactor(stage, desk, window, hot, wave.factor()))
                            .toList());
            runs.add(run);
            desk.display()
                    .say("Taking " + Words.count(run.streams()) + " streams to factor " + wave.factor()
                            + (cut == from ? "." : ", " + Words.count(cut - from) + " of them onto the new nodes."));
            Factors factors = stage.recorder().factors();
            // A wave that lowers the factor may do so at once. One that raises it is sure to have done so only at its
            // end.
            if (wave.factor() < Factors.FAULT_TOLERANT) {
                factors.set(at, from, end.get(), wave.factor());
            }
            int before = earlier.join();
            List<Long> ids;
            try {
                ids = stage.share().leads() ? submit(parts, wave.factor(), added) : recognise(before, parts.size());
            } finally {
                done.complete(before + parts.size());
            }
            watch(run, ids);
            factors.set(window.end(), from, end.get(), wave.factor());
            if (stage.share().leads() && runs.size() == number) {
                parts.forEach(part -> spotCheck(part, wave.factor(), added, number));
            }
        };
    }

    private List<Long> submit(List<Part> parts, int factor, CompletableFuture<List<String>> added) {
        List<Long> ids = new ArrayList<>();
        for (Part part : parts) {
            List<String> onto = part.ontoAdded ? added.join() : List.of();
            if (part.ontoAdded && onto.isEmpty()) {
                stage.remarks().omit("a wave's move onto added nodes, since there were none");
            }
            Selection range = Selection.ofRange(
                    stage.population().name(part.from), stage.population().name(part.toExclusive));
            AdminRequest request = new AdminRequest.StartWave(UUID.randomUUID(), desk.spec(range, factor, onto));
            ids.add(desk.ask(request, RegistryReply.Wave.class).status().id());
        }
        return ids;
    }

    private List<Long> recognise(int before, int count) {
        long deadline = stage.clock().now() + SUBMISSION_NANOS;
        while (true) {
            List<Long> ids = listed().stream()
                    .filter(this::isOfThisWorkload)
                    .map(WaveStatus::id)
                    .skip(before)
                    .limit(count)
                    .toList();
            if (ids.size() == count) {
                return ids;
            }
            if (stage.clock().now() > deadline) {
                throw new IllegalStateException("runner 0 never started it, so see that runner's log");
            }
            pause();
        }
    }

    private boolean isOfThisWorkload(WaveStatus wave) {
        StreamName from = wave.spec().selection().from();
        return from != null && stage.population().indexOf(from) >= 0;
    }

    /** Of a wave whose parts have all ended, and not all as done. */
    static String whyUnfinished(List<WaveStatus> parts) {
        return parts.stream().anyMatch(part -> part.state() == WaveStatus.State.CANCELLED)
                ? "someone cancelled it"
                : "a later wave took over some of its streams";
    }

    private void watch(WaveRun run, List<Long> ids) {
        while (true) {
            List<WaveStatus> parts = ids.stream().map(desk::waveStatus).toList();
            run.update(parts, stage.clock().now());
            if (run.isFinished()) {
                break;
            }
            if (parts.stream().allMatch(WaveStatus::hasEnded)) {
                throw new IllegalStateException(whyUnfinished(parts));
            }
            pause();
        }
        double seconds = RunClock.seconds(run.window().end() - run.window().start());
        desk.display()
                .say("Upgraded " + Words.count(run.upgraded()) + " streams in " + Words.seconds(seconds) + ", "
                        + Words.count(run.upgraded() / seconds) + " a second.");
    }

    /** The leading runner times the wave. The others ask less often, the more they are, to spare the registry. */
    private void pause() {
        for (int i = stage.share().leads() ? 1 : Math.ceilDiv(stage.share().of(), 4); i > 0; i--) {
            desk.pause();
        }
    }

    /** A wave that calls itself done too soon would be very fast, so a few of its streams are looked up. */
    private void spotCheck(Part part, int factor, CompletableFuture<List<String>> added, int number) {
        int end = Math.min(part.toExclusive, stage.population().size());
        boolean undisturbed = stage.workload().faults().isEmpty()
                && stage.workload().actions().stream().noneMatch(Action.Drain.class::isInstance);
        List<String> onto = part.ontoAdded && undisturbed ? added.join() : List.of();
        ClusterView view = desk.view();
        for (int i = 0; i < SPOT_CHECKS && part.from < end; i++) {
            int stream = part.from + (int) ((long) i * (end - 1 - part.from) / (SPOT_CHECKS - 1));
            AdminRequest describe = new AdminRequest.Describe(stage.population().name(stream));
            StreamRecord record =
                    desk.ask(describe, RegistryReply.Records.class).records().getFirst();
            boolean placed = onto.isEmpty()
                    || record.quorum()
                            .all(id -> view.nodes().stream()
                                    .anyMatch(node -> node.id() == id && onto.contains(node.name())));
            boolean overruled = runs.size() > number;
            if (!overruled
                    && !(record.factor() == factor && placed)
                    && !desk.view().isLost(record)) {
                stage.checker().fail(Check.PROGRESS, stream, "is at " + record + " after wave " + number + " ended");
            }
        }
    }

    private List<WaveStatus> listed() {
        return desk.ask(new AdminRequest.ListWaves(), RegistryReply.Waves.class).waves();
    }
}
