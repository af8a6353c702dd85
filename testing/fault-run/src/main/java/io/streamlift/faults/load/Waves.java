package io.streamlift.faults.load;

import io.streamlift.client.StreamInfo;
import io.streamlift.client.StreamliftException;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Collectors;

/** Keeps growing, moving and shrinking the groups of streams, each with one wave at a time, and checks every result. */
public final class Waves {
    public static final int MAX_FACTOR = 5;

    private static final int STREAMS_CHECKED = 25;

    /** Longer than any run of faults that could hold a wave up. */
    private static final Duration LONGEST_WAVE = Duration.ofMinutes(6);

    private final Recorder recorder;
    private final Operator operator;
    private final Population population;
    private final Tasks drivers;

    /** Each driver holds it shared while its wave runs, and the operator exclusively while no wave may. */
    private final ReadWriteLock running = new ReentrantReadWriteLock(true);

    /** Something that the operator does. */
    public interface Procedure {
        void run() throws InterruptedException, IOException;
    }

    public Waves(Recorder recorder, Operator operator, Population population) {
        this.recorder = recorder;
        this.operator = operator;
        this.population = population;
        this.drivers = new Tasks(recorder, Population.MOVING_GROUPS + 1);
    }

    /** Brings the steady streams to factor 3, and then starts on the others. */
    public void start(SplittableRandom seeds) throws InterruptedException {
        run(
                WaveSpec.of(Selection.ofPrefix(population.prefixOf(Population.MOVING_GROUPS)), 3)
                        .withExistingOnly(true),
                false,
                seeds);
        List<String> nodes =
                operator.nodes().stream().map(NodeInfo::name).sorted().toList();
        for (int group = 0; group < Population.MOVING_GROUPS; group++) {
            Selection selection = Selection.ofPrefix(population.prefixOf(group));
            // The first group has one of the two hot streams, and keeps it where no lost disk is an excuse.
            int leastFactor = group == 0 ? 3 : 1;
            SplittableRandom random = seeds.split();
            drivers.offer(() -> {
                do {
                    running.readLock().lockInterruptibly();
                    try {
                        run(draw(selection, leastFactor, nodes, random), random.nextInt(10) == 0, random);
                    } finally {
                        running.readLock().unlock();
                    }
                } while (drivers.rest(random.nextInt(random.nextInt(8) == 0 ? 20_000 : 1_500)));
            });
        }
        drivers.offer(() -> {
            while (drivers.rest(500)) {
                recorder.note("status", operator.summary());
            }
        });
    }

    /** Starts no more waves, and waits for those that are running. */
    public void stop() throws InterruptedException {
        drivers.windDown();
        recorder.expect(Promise.RECOVERY, drivers.awaitIdle(Operator.PATIENCE), "every wave ends");
    }

    /** Lets the groups' waves end, and starts no others until the procedure has returned. */
    public void holdDuring(Procedure procedure) throws InterruptedException, IOException {
        running.writeLock().lockInterruptibly();
        try {
            procedure.run();
        } finally {
            running.writeLock().unlock();
        }
    }

    public WaveStatus command(AdminRequest request) throws InterruptedException {
        return operator.ask(request, RegistryReply.Wave.class).status();
    }

    /** Starts a wave, a drain or a rebalance, and returns at the first instant that it is reported done. */
    public void complete(AdminRequest request) throws InterruptedException {
        AdminRequest.GetWave look = new AdminRequest.GetWave(command(request).id());
        if (!Operator.asSoonAs(Operator.PATIENCE, () -> command(look).state() == WaveStatus.State.DONE)) {
            throw new IllegalStateException("a wave did not end: " + command(look));
        }
    }

    /** Checks every stream of a wave that has just been reported done. */
    public void checkAll(WaveSpec spec) throws InterruptedException {
        checkGoal("the operator's wave to factor " + spec.factor(), spec, selectedBy(spec), recorder.now(), living());
    }

    private List<Stream> selectedBy(WaveSpec spec) {
        return population.all().stream()
                .filter(stream -> stream.name().startsWith(spec.selection().prefix()) && stream.length() > 0)
                .toList();
    }

    private static WaveSpec draw(Selection selection, int leastFactor, List<String> nodes, SplittableRandom random) {
        int factor = Math.min(nodes.size(), random.nextInt(3) == 0 ? 3 : random.nextInt(leastFactor, MAX_FACTOR + 1));
        WaveSpec spec = WaveSpec.of(selection, factor).withExistingOnly(true);
        if (random.nextBoolean()) {
            return spec;
        }
        List<String> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled, random);
        return spec.withOnto(shuffled.subList(0, Math.min(nodes.size(), factor + random.nextInt(3))));
    }

    private void run(WaveSpec spec, boolean interfere, SplittableRandom random) throws InterruptedException {
        List<Stream> selected = selectedBy(spec);
        // A repair that is under way shows in the looks taken twice a second, so one second back is enough.
        long began = recorder.now() - 1_000_000;
        Set<Integer> living = living();
        long id = command(new AdminRequest.StartWave(UUID.randomUUID(), spec)).id();
        String title = "wave " + id + " (" + spec.selection().prefix() + " to factor " + spec.factor() + " on "
                + (spec.onto().isEmpty() ? "any nodes" : spec.onto()) + ")";
        recorder.note("wave", title + " started");
        if (interfere) {
            interfere(id, random);
        }
        Operator.within(
                LONGEST_WAVE,
                () -> Operator.once(operator.client().admin().wave(id))
                        .filter(WaveStatus::hasEnded)
                        .isPresent());
        WaveStatus status = command(new AdminRequest.GetWave(id));
        recorder.note("wave", title + " is " + status.state());
        recorder.expect(Promise.RECOVERY, status.hasEnded(), title + " ends: " + status);
        if (status.state() == WaveStatus.State.DONE && !selected.isEmpty()) {
            List<Stream> sample = random.ints(STREAMS_CHECKED, 0, selected.size())
                    .mapToObj(selected::get)
                    .toList();
            checkGoal(title, spec, sample, began, living);
        }
    }

    /** Pauses and resumes the wave, or cancels it. */
    private void interfere(long id, SplittableRandom random) throws InterruptedException {
        Thread.sleep(random.nextInt(500));
        if (random.nextBoolean()) {
            steer(id, new AdminRequest.CancelWave(id));
        } else {
            steer(id, new AdminRequest.PauseWave(id));
            Thread.sleep(random.nextInt(2_000));
            steer(id, new AdminRequest.ResumeWave(id));
        }
    }

    /** The registry rightly turns the request down if the wave is over. */
    public void steer(long id, AdminRequest request) throws InterruptedException {
        try {
            command(request);
        } catch (StreamliftException e) {
            recorder.note("wave", "wave " + id + " could not be steered: " + e.getMessage());
        }
    }

    /** A repair keeps a stream's factor but may move it anywhere, so targets are checked only if there was none. */
    private void checkGoal(String title, WaveSpec spec, List<Stream> sample, long began, Set<Integer> livingThen)
            throws InterruptedException {
        Map<String, StreamInfo> missed = new TreeMap<>();
        Map<String, CompletableFuture<StreamInfo>> asked = new HashMap<>();
        sample.forEach(stream -> asked.computeIfAbsent(stream.name(), operator.client()::describe));
        for (var each : asked.entrySet()) {
            StreamInfo info = Operator.once(each.getValue()).orElse(null);
            missed.put(
                    each.getKey(),
                    info != null
                            ? info
                            : operator.insist(() -> operator.client().describe(each.getKey())));
        }
        Set<Integer> living = living();
        boolean targeted = !spec.onto().isEmpty() && living.equals(livingThen) && operator.seemedHealthySince(began);
        missed.values().removeIf(info -> !info.record().quorum().majority(living::contains));
        missed.values()
                .removeIf(info -> info.factor() == spec.factor()
                        && (!targeted || spec.onto().containsAll(info.nodes().subList(0, info.factor()))));
        recorder.expect(Promise.WAVES, missed.isEmpty(), title + " left no stream short of its goal: " + missed);
    }

    private Set<Integer> living() throws InterruptedException {
        return operator.nodes().stream().map(NodeInfo::id).collect(Collectors.toSet());
    }
}
