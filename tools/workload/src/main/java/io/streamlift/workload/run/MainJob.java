package io.streamlift.workload.run;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.workload.format.Action;
import io.streamlift.workload.format.Distribution;
import io.streamlift.workload.format.Fault;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Scaling;
import io.streamlift.workload.format.Target;
import io.streamlift.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;

/**
 * The two built-in workloads. Both load streams at factor 1, post skewed traffic with one very hot stream, add three
 * nodes, and take every stream to factor 3, a quarter of them onto the new nodes.
 *
 * <p>Commits are compared by {@link #bench}, so nothing that it uses may change.
 *
 * @param rate appends a second, besides the hot stream's
 * @param seconds the length of each steady phase
 */
public record MainJob(int streams, int nodes, double rate, double hotRate, double seconds) {
    public static final String BEFORE = "before";
    public static final String AFTER = "after";
    public static final String CRASH = "crash";

    private static final int ADDED = 3;
    private static final int FACTOR = 3;
    private static final Distribution HISTORY =
            Distribution.table(new double[][] {{0, 1}, {0.5, 2}, {0.9, 10}, {0.99, 80}, {1, 1000}});
    private static final Distribution EVENT_BYTES =
            Distribution.table(new double[][] {{0, 64}, {0.5, 256}, {0.9, 700}, {0.99, 2048}, {1, 8192}});

    public MainJob {
        if (streams < 1
                || nodes < 1
                || !(rate >= 0 && hotRate >= 0 && seconds >= 1 && Double.isFinite(rate + hotRate + seconds))) {
            throw new IllegalArgumentException("streams, nodes and seconds must be at least 1, and rates at least 0");
        }
    }

    public Plan bench() {
        return plan("bench", true, phases(), List.of(), Plan.FORMAT_SAMPLE);
    }

    /**
     * Goes on to destroy the hot stream's first owner under load, and reads back everything.
     *
     * @param addsNodes false to keep the wave on the first nodes, where there is no room for more
     */
    public Plan demo(boolean addsNodes) {
        List<Phase> phases = new ArrayList<>(phases());
        double crashAt = phases.stream().mapToDouble(Phase::seconds).sum();
        phases.add(phase(CRASH, seconds));
        Fault crash = new Fault(crashAt, Fault.Kind.WIPE, Target.ORIGINAL_OWNER, Fault.FOR_GOOD, 1, 0);
        return plan("demo", addsNodes, phases, List.of(crash), 1);
    }

    public StreamName hotStreamOfDemo() {
        Plan demo = demo(false);
        Population population = new Population(demo.workload(), demo.scaling().depth());
        return population.name(population.hottestIn(demo.workload().phases().getLast()));
    }

    private List<Phase> phases() {
        return List.of(phase("warmup", seconds), phase(BEFORE, seconds), phase("during", 1), phase(AFTER, seconds));
    }

    private Phase phase(String name, double length) {
        Phase.Hot hot = new Phase.Hot(0.5, hotRate, 0, 2, 0, 0, 0);
        int tails = Math.max(1, streams / 100);
        return new Phase(
                name,
                length,
                rate,
                0.2,
                0,
                0.8,
                0,
                0.02,
                2,
                rate / 20,
                Distribution.constant(1),
                0.2,
                tails,
                0,
                List.of(hot));
    }

    private Plan plan(String name, boolean addsNodes, List<Phase> phases, List<Fault> faults, double sampledShare) {
        Action wave = new Action.Wave(2 * seconds, 0, 1, FACTOR, addsNodes ? 0.25 : 0);
        List<Action> actions = addsNodes ? List.of(new Action.AddNodes(0, ADDED), wave) : List.of(wave);
        Workload workload = new Workload(
                name, 1, nodes, 1, streams, name + "/{i}", HISTORY, List.of(), EVENT_BYTES, phases, actions, faults);
        return new Plan(workload, Scaling.DEFAULT, true, 0, true, sampledShare);
    }
}
