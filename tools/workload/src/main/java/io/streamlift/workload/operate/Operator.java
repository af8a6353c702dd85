package io.streamlift.workload.operate;

import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.workload.check.Check;
import io.streamlift.workload.format.Action;
import io.streamlift.workload.format.Fault;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.SplitMix;
import io.streamlift.workload.measure.Failover;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.report.Words;
import io.streamlift.workload.traffic.RunClock;
import io.streamlift.workload.traffic.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoublePredicate;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Starts each action and fault at its time, and sees them to their end. One thread calls it. */
public final class Operator {
    public static final long PATIENCE_NANOS = 600 * RunClock.SECOND;
    static final long NEWCOMERS_NANOS = 120 * RunClock.SECOND;

    private final Stage stage;
    private final Desk desk;
    private final Targets targets;
    private final Saboteur saboteur;
    private final Waves waves;
    private final Set<String> knownNodes;
    private final List<Task> actions = new ArrayList<>();
    private final List<Task> faults = new ArrayList<>();
    private final List<Recording.Happening> happenings = new CopyOnWriteArrayList<>();
    private final SplittableRandom random;
    private CompletableFuture<List<String>> added = CompletableFuture.completedFuture(List.of());

    private record Task(String what, Thread thread) {}

    /** Takes a way to tell how many streams there are, those created so far included. */
    public Operator(Stage stage, Desk desk, IntSupplier streams) {
        this.stage = stage;
        this.desk = desk;
        this.random = new SplittableRandom(SplitMix.next(stage.workload().seed()));
        this.targets = new Targets(stage, desk);
        this.saboteur = new Saboteur(stage, desk, targets, happenings::add);
        this.waves = new Waves(stage, desk, streams);
        this.knownNodes = Collections.synchronizedSet(new HashSet<>(desk.firstNodeNames()));
    }

    /**
     * Sets off what the file has during a phase.
     *
     * @param from when the file has the phase start, in seconds
     * @param start when it really does, which is later if an earlier phase was held
     */
    public void begin(Phase phase, double from, long start) {
        int hottest = stage.population().hottestIn(phase);
        DoublePredicate during = at -> at >= from && at < from + phase.seconds();
        List<Action> due = stage.workload().actions().stream()
                .filter(action -> during.test(action.at()))
                .toList();
        Map<Double, CompletableFuture<List<String>>> addedSince = new TreeMap<>(Map.of(-1.0, added));
        for (Action action : due) {
            launch(action, start + RunClock.nanos(action.at() - from), hottest);
            addedSince.put(action.at(), added);
        }
        for (Fault fault : stage.workload().faults()) {
            if (during.test(fault.at()) && stage.share().leads()) {
                var latest = new TreeMap<>(addedSince).floorEntry(fault.at()).getValue();
                Targets.Wish wish = new Targets.Wish(fault.target(), hottest, latest, random.split());
                long at = start + RunClock.nanos(fault.at() - from);
                faults.add(start(fault.kind().label(), fault.at(), at, () -> saboteur.inflict(fault, wish)));
            }
        }
    }

    /** Whether an action that has been set off has yet to finish. */
    public boolean isBusy() {
        return actions.stream().anyMatch(task -> task.thread.isAlive());
    }

    /** Undoes the temporary faults, and waits for the actions. */
    public void finish() {
        double seconds = stage.workload().seconds();
        if (stage.workload().actions().stream().anyMatch(action -> action.at() >= seconds)
                || stage.workload().faults().stream().anyMatch(fault -> fault.at() >= seconds)) {
            stage.remarks().omit("the actions or faults that come after the last phase");
        }
        long deadline = stage.clock().now() + PATIENCE_NANOS;
        saboteur.relent();
        await(faults, deadline);
        saboteur.retireTheDead();
        await(actions, deadline);
        desk.close();
    }

    /** Whether a node's data was destroyed on purpose. In a cluster of someone else's, a retired node counts. */
    public IntPredicate destroyed() {
        return desk.cluster() == null ? desk.view()::isRetired : saboteur::destroyed;
    }

    public List<WaveRun> waves() {
        return waves.all();
    }

    public List<Recording.Happening> happenings() {
        return happenings.stream()
                .sorted(Comparator.comparingDouble(Recording.Happening::at))
                .toList();
    }

    private void launch(Action action, long at, int hottest) {
        switch (action) {
            case Action.AddNodes add -> {
                CompletableFuture<List<String>> names = new CompletableFuture<>();
                added = names;
                actions.add(start("add_nodes", add.at(), at, () -> addNodes(add.count(), at, names)));
            }
            case Action.Wave wave -> actions.add(start("wave", wave.at(), at, waves.prepare(wave, at, added)));
            case Action.Drain drain -> {
                Targets.Wish wish = new Targets.Wish(drain.target(), hottest, added, random.split());
                if (stage.share().leads()) {
                    actions.add(start("drain", drain.at(), at, () -> drain(wish, at)));
                }
            }
        }
    }

    private void addNodes(int count, long at, CompletableFuture<List<String>> result) {
        List<String> names = List.of();
        try {
            LocalCluster cluster = desk.cluster();
            if (cluster != null) {
                names = cluster.addNodes(count).stream().map(LocalProcess::name).toList();
            } else if (stage.share().leads()) {
                names = awaitNewcomers(count);
            } else {
                return;
            }
            desk.display().say("Added " + String.join(", ", names) + ".");
            note(at, "add_nodes", names, cluster == null ? "started from outside" : "");
        } finally {
            result.complete(names);
        }
    }

    private List<String> awaitNewcomers(int count) {
        desk.display().say("Waiting for someone to start " + count + " more nodes.");
        long deadline = stage.clock().now() + NEWCOMERS_NANOS;
        Supplier<List<String>> newcomers = () -> desk.nodeNames().stream()
                .filter(name -> !knownNodes.contains(name))
                .limit(count)
                .toList();
        while (newcomers.get().size() < count) {
            if (stage.clock().sleepUntil(stage.clock().now() + RunClock.SECOND / 2) > deadline) {
                throw new IllegalStateException("nobody started " + count + " more nodes within two minutes");
            }
        }
        List<String> names = newcomers.get();
        knownNodes.addAll(names);
        return names;
    }

    private void drain(Targets.Wish wish, long at) {
        Targets.Choice choice = targets.chooseToDrain(wish);
        String node = choice.names().getFirst();
        desk.display().say("Draining " + node + ".");
        AdminRequest request = new AdminRequest.Drain(UUID.randomUUID(), node, desk.capBytesPerSecond());
        long id = desk.ask(request, RegistryReply.Wave.class).status().id();
        WaveStatus status = desk.waveStatus(id);
        while (!status.hasEnded()) {
            desk.pause();
            status = desk.waveStatus(id);
        }
        if (status.state() != WaveStatus.State.DONE) {
            throw new IllegalStateException("it ended as " + status.state());
        }
        note(at, "drain", choice.names(), choice.note() + Words.count(status.upgraded()) + " streams moved");
        while (!targets.claim(node)) {
            desk.pause();
        }
        desk.ownCluster().process(node).stop();
        desk.display().say("Drained and stopped " + node + ".");
    }

    private void note(long at, String what, List<String> names, String note) {
        happenings.add(new Recording.Happening(
                RunClock.seconds(at),
                RunClock.seconds(stage.clock().now()),
                what,
                false,
                names,
                note,
                Failover.none(),
                Failover.none()));
    }

    private Task start(String label, double second, long at, Runnable work) {
        String what = label + " at " + Words.seconds(second);
        return new Task(what, Thread.ofVirtual().name(what).start(() -> {
            stage.clock().sleepUntil(at);
            try {
                work.run();
            } catch (RuntimeException e) {
                if (!desk.isClosed()) {
                    stage.remarks().omit(what + ": " + e.getMessage());
                    desk.display().say("Could not carry out " + what + ": " + e.getMessage());
                }
            }
        }));
    }

    private void await(List<Task> tasks, long deadline) {
        for (Task task : tasks) {
            if (!stage.clock().await(() -> !task.thread.isAlive(), deadline)) {
                stage.violations().add(Check.PROGRESS, task.what + " never finished" + desk.lastObstacle());
            }
        }
    }
}
