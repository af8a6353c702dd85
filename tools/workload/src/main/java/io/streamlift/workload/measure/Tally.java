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
        Map<String, Operations> hot) {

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
                new TreeMap<>());
    }

    public long acknowledged() {
        return offered.of(Sample.APPEND) - all.appends().failed();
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
        other.hot.forEach((name, more) -> hot.merge(name, more, Operations::add));
        return this;
    }
}
