package io.streamlift.workload.measure;

import java.util.Map;
import java.util.TreeMap;

/**
 * All that was measured in one phase or wave. An operation belongs to the time for which it was scheduled.
 *
 * @param answered the exception: final answers by the time at which they arrived, so that a backlog shows
 * @param faulted operations on streams that had a faulted node in their quorum at the time
 * @param factor3 operations on streams that {@link Factors} knew to be at factor 3 or more
 * @param factor3Faulted operations on streams at factor 3 or more that had one node under a fault, or back from one for
 *     less than a minute, and never two under a fault
 * @param refusals how long the appends that failed took to do so, whatever the reason
 * @param keptUp all operations of those runners that did not lag in this time
 * @param bareTrips TCP handshakes with the nodes' machines, if the cluster is not the runner's own
 * @param hot by the stream's name
 */
public record Tally(
        Counts offered,
        Counts answered,
        Operations all,
        Operations insideWave,
        Operations outsideWave,
        Operations faulted,
        Operations unfaulted,
        Operations factor3,
        Operations factor3Faulted,
        Latencies refusals,
        Operations keptUp,
        Latencies bareTrips,
        Map<String, Operations> hot) {

    /** A runner whose lag has a higher p99 measures itself more than the store. */
    public static final double MOST_LAG_P99_MILLIS = 5;

    static Tally none() {
        return new Tally(
                Counts.none(),
                Counts.none(),
                Operations.none(),
                Operations.none(),
                Operations.none(),
                Operations.none(),
                Operations.none(),
                Operations.none(),
                Operations.none(),
                new Latencies(),
                Operations.none(),
                new Latencies(),
                new TreeMap<>());
    }

    public long acknowledged() {
        return offered.of(Sample.APPEND) - all.appends().failed();
    }

    /** Completes one runner's tally, once all its operations are in. */
    public Tally finish(Latencies trips) {
        if (all.lag().millisAt(0.99) <= MOST_LAG_P99_MILLIS) {
            keptUp.add(all);
        }
        bareTrips.add(trips);
        return this;
    }

    /** The append p99 as a multiple of a bare round trip's, or 0 if none was timed. */
    public double appendP99InBareTrips() {
        return bareTrips.count() == 0 ? 0 : all.appends().millisAt(0.99) / bareTrips.millisAt(0.99);
    }

    public Tally add(Tally other) {
        offered.add(other.offered);
        answered.add(other.answered);
        all.add(other.all);
        insideWave.add(other.insideWave);
        outsideWave.add(other.outsideWave);
        faulted.add(other.faulted);
        unfaulted.add(other.unfaulted);
        factor3.add(other.factor3);
        factor3Faulted.add(other.factor3Faulted);
        refusals.add(other.refusals);
        keptUp.add(other.keptUp);
        bareTrips.add(other.bareTrips);
        other.hot.forEach((name, more) -> hot.merge(name, more, Operations::add));
        return this;
    }
}
