package io.streamlift.workload.format;

import java.util.List;

/** A stretch of steady traffic. Rates are per second for the whole cluster, and leave out the hot streams. */
public record Phase(
        String name,
        double seconds,
        double appendRate,
        double activeShare,
        double rankShift,
        double zipf,
        double createShare,
        double conditionalShare,
        int racers,
        double readRate,
        Distribution readPages,
        double coldReadShare,
        int subscriptions,
        double reconnectShare,
        List<Hot> hot) {

    /**
     * An extra load on one stream.
     *
     * @param racers 0 to take the phase's, which may differ in a later phase that inherits this entry
     */
    public record Hot(
            double place,
            double appendRate,
            double readRate,
            int subscriptions,
            double conditionalShare,
            double coldReadShare,
            int racers) {}

    public boolean timed() {
        return !name.equals("warmup");
    }

    public int racersOf(Hot entry) {
        return entry.racers() == 0 ? racers : entry.racers();
    }

    /** The most writers that any race of this phase has. */
    public int mostRacers() {
        return hot.stream().mapToInt(Hot::racers).reduce(racers, Math::max);
    }
}
