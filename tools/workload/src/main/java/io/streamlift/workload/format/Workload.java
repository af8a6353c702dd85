package io.streamlift.workload.format;

import java.util.List;

/** Data, traffic, operator actions and faults. Later phases already hold what they inherit. */
public record Workload(
        String name,
        long seed,
        int nodes,
        int factor,
        int streams,
        String streamName,
        Distribution history,
        List<Giant> giants,
        Distribution eventBytes,
        List<Phase> phases,
        List<Action> actions,
        List<Fault> faults) {

    /** A stream whose history has a length of its own. */
    public record Giant(double place, int events) {}

    public double seconds() {
        return phases.stream().mapToDouble(Phase::seconds).sum();
    }

    public List<Action.Wave> waves() {
        return actions.stream()
                .filter(Action.Wave.class::isInstance)
                .map(Action.Wave.class::cast)
                .toList();
    }
}
