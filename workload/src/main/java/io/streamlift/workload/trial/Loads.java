package io.streamlift.workload.trial;

import io.streamlift.workload.format.Distribution;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Scaling;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.run.Plan;
import java.util.List;

/** The load of saturate.json at other sizes: 200-byte appends to streams of which each of three nodes holds a copy. */
final class Loads {
    static final int NODES = 3;
    private static final int EVENT_BYTES = 200;
    private static final double SAMPLED_SHARE = 0.01;

    private Loads() {}

    static Plan plan(String name, int streams, List<Phase> phases) {
        Workload workload = new Workload(
                name,
                1,
                NODES,
                NODES,
                streams,
                name + "/{i}",
                Distribution.constant(1),
                List.of(),
                Distribution.constant(EVENT_BYTES),
                phases,
                List.of(),
                List.of());
        return plan(workload, 1);
    }

    /** A phase goes on until any wave that began in it has ended. */
    static Plan plan(Workload workload, double depth) {
        return new Plan(workload, new Scaling(1, depth, null), true, 0, true, SAMPLED_SHARE);
    }

    static Phase appends(String name, double seconds, double rate, List<Phase.Hot> hot) {
        return new Phase(name, seconds, rate, 1, 0, 1, 0, 0, 1, 0, Distribution.constant(1), 0, 0, 0, hot);
    }
}
