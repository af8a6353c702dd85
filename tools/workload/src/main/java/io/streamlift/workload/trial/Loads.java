package io.streamlift.workload.trial;

import io.streamlift.workload.format.Distribution;
import io.streamlift.workload.format.Fault;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Scaling;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.run.Plan;
import java.util.List;

/** The loads that trials share. */
final class Loads {
    static final int NODES = 3;
    private static final int EVENT_BYTES = 200;

    /** The mean size of an event in hearthline.json, and the skew of its appends. */
    static final int HEARTHLINE_EVENT_BYTES = 426;

    private static final double HEARTHLINE_ZIPF = 0.8;

    /** The histories of hearthline.json, without the longest thousandth. */
    static final Distribution SHORT_HISTORIES =
            Distribution.table(new double[][] {{0, 1}, {0.5, 2}, {0.9, 10}, {0.99, 80}, {1, 1000}});

    private static final double SAMPLED_SHARE = 0.01;

    private Loads() {}

    /** The load of saturate.json at other sizes: 200-byte appends to streams of which each of three nodes holds a copy. */
    static Plan plan(String name, int streams, List<Phase> phases) {
        return plan(name, streams, phases, List.of());
    }

    static Plan plan(String name, int streams, List<Phase> phases, List<Fault> faults) {
        return plan(name, NODES, streams, EVENT_BYTES, phases, faults);
    }

    /** Every node holds a copy of every stream. */
    static Plan plan(String name, int nodes, int streams, int eventBytes, List<Phase> phases) {
        return plan(name, nodes, streams, eventBytes, phases, List.of());
    }

    private static Plan plan(
            String name, int nodes, int streams, int eventBytes, List<Phase> phases, List<Fault> faults) {
        Workload workload = new Workload(
                name,
                1,
                nodes,
                nodes,
                streams,
                name + "/{i}",
                Distribution.constant(1),
                List.of(),
                Distribution.constant(eventBytes),
                phases,
                List.of(),
                faults);
        return plan(workload, 1);
    }

    /** A phase goes on until any wave that began in it has ended. */
    static Plan plan(Workload workload, double depth) {
        return new Plan(workload, new Scaling(1, depth, null), true, 0, true, SAMPLED_SHARE);
    }

    /** Each phase ends on time, whether or not its waves have. */
    static Plan punctual(Workload workload) {
        return new Plan(workload, Scaling.DEFAULT, true, 0, false, SAMPLED_SHARE);
    }

    static Phase appends(String name, double seconds, double rate, List<Phase.Hot> hot) {
        return new Phase(name, seconds, rate, 1, 0, 1, 0, 0, 1, 0, Distribution.constant(1), 0, 0, 0, hot);
    }

    /** Appends as skewed as Hearthline's, and tails spread evenly over the streams. */
    static Phase tailed(String name, double seconds, double rate, int tails, double reconnectShare) {
        return tailed(name, seconds, rate, 0, tails, reconnectShare);
    }

    /** The same, with reads of the last page that are as skewed as the appends. */
    static Phase tailed(String name, double seconds, double rate, double readRate, int tails, double reconnectShare) {
        return new Phase(
                name,
                seconds,
                rate,
                1,
                0,
                HEARTHLINE_ZIPF,
                0,
                0,
                1,
                readRate,
                Distribution.constant(1),
                0,
                tails,
                reconnectShare,
                List.of());
    }
}
