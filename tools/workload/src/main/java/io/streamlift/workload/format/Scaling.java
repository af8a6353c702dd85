package io.streamlift.workload.format;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The run parameters, which fit a file to the machines at hand.
 *
 * @param depth multiplies history lengths; {@link Population} applies it
 * @param nodes overrides the starting node count
 * @param chatEvents whether payloads are {@link ChatEvents}, instead of the format's random bytes
 */
public record Scaling(double scale, double depth, @Nullable Integer nodes, boolean chatEvents) {
    public static final Scaling DEFAULT = new Scaling(1, 1, null);

    private static final int LEAST_STREAMS = 10_000;
    private static final int LEAST_NODES = 5;
    private static final int LEAST_ADDED = 3;
    private static final int LEAST_ENTRIES = 2;

    public Scaling {
        if (!(scale > 0 && depth > 0 && Double.isFinite(scale * depth)) || (nodes != null && nodes < 1)) {
            throw new IllegalArgumentException("scale, depth and nodes must be above 0");
        }
    }

    public Scaling(double scale, double depth, @Nullable Integer nodes) {
        this(scale, depth, nodes, false);
    }

    /** The minimums hold at every scale, 1 included. */
    public Workload apply(Workload file) {
        int scaledNodes = Math.max(LEAST_NODES, Decimals.times(file.nodes(), scale));
        int startingNodes = nodes == null ? scaledNodes : nodes;
        return new Workload(
                file.name(),
                file.seed(),
                startingNodes,
                file.factor(),
                Math.max(LEAST_STREAMS, Decimals.times(file.streams(), scale)),
                file.streamName(),
                file.history(),
                firstOf(file.giants()),
                file.eventBytes(),
                file.phases().stream().map(this::scaled).toList(),
                file.actions().stream()
                        .map(action -> scaled(action, startingNodes, scaledNodes))
                        .toList(),
                file.faults());
    }

    private Action scaled(Action action, int startingNodes, int scaledNodes) {
        if (!(action instanceof Action.AddNodes(double at, int count))) {
            return action;
        }
        double scaled = Math.max(LEAST_ADDED, Decimals.times(count, scale));
        return new Action.AddNodes(at, Math.max(LEAST_ADDED, (int) Math.round(scaled * startingNodes / scaledNodes)));
    }

    private Phase scaled(Phase phase) {
        return new Phase(
                phase.name(),
                phase.seconds(),
                phase.appendRate() * scale,
                phase.activeShare(),
                phase.rankShift(),
                phase.zipf(),
                phase.createShare(),
                phase.conditionalShare(),
                phase.racers(),
                phase.readRate() * scale,
                phase.readPages(),
                phase.coldReadShare(),
                Decimals.times(phase.subscriptions(), scale),
                phase.reconnectShare(),
                firstOf(phase.hot()));
    }

    private <T> List<T> firstOf(List<T> entries) {
        int kept = Math.max(LEAST_ENTRIES, Decimals.times(entries.size(), scale));
        return entries.subList(0, Math.min(entries.size(), kept));
    }
}
