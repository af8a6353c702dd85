package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry.Began;
import io.streamlift.faults.history.Entry.Harm;
import io.streamlift.faults.history.Entry.Span;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** What the checks of a stream need to know about the whole run. */
record RunFacts(boolean timed, List<Harm> harms, NavigableMap<Long, Span> spans) {
    static RunFacts of(History run) {
        NavigableMap<Long, Span> spans = new TreeMap<>();
        run.all(Span.class).forEach(span -> spans.put(span.start(), span));
        return new RunFacts(run.all(Began.class).stream().anyMatch(Began::timed), run.all(Harm.class), spans);
    }

    /** Disks are harmed one at a time, with a repair between, so a quorum of three or more has no excuse. */
    boolean excusesLoss(List<Integer> quorum, long time) {
        return quorum.size() <= 2
                && harms.stream().anyMatch(harm -> harm.end() <= time && quorum.contains(harm.node()));
    }

    Optional<Span> spanAt(long time) {
        return Optional.ofNullable(spans.floorEntry(time))
                .map(Map.Entry::getValue)
                .filter(span -> time < span.end());
    }
}
