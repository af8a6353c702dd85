package io.streamlift.node.log;

import io.streamlift.protocol.stream.EventBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The erasures among the events that a log has in memory (P11). It is immutable, so a read can keep those that it began with. */
public final class LoggedErasures {
    static final LoggedErasures NONE = new LoggedErasures(List.of());

    /** The erasure at a position, and what it erases. */
    private record Logged(long position, long[] targets) {}

    /** In the order of the log. */
    private final List<Logged> all;

    private LoggedErasures(List<Logged> all) {
        this.all = all;
    }

    public boolean isEmpty() {
        return all.isEmpty();
    }

    /** The events without the content of those that are erased. */
    public EventBlock mask(long firstPosition, EventBlock events) {
        if (all.isEmpty()) {
            return events;
        }
        Set<Long> erased = new HashSet<>();
        long end = firstPosition + events.count();
        for (Logged erasure : all) {
            long[] targets = erasure.targets();
            int found = Arrays.binarySearch(targets, firstPosition);
            for (int i = found < 0 ? ~found : found; i < targets.length && targets[i] < end; i++) {
                erased.add(targets[i]);
            }
        }
        return erased.isEmpty() ? events : events.erase(firstPosition, erased::contains);
    }

    public Run mask(Run run) {
        EventBlock masked = mask(run.firstPosition(), run.events());
        return masked == run.events() ? run : new Run(run.ballot(), run.firstPosition(), masked);
    }

    /** Whether the piece has content that one of these erases. */
    public boolean eraseAnyOf(LogSlice slice) {
        return !all.isEmpty()
                && slice.runs().stream().anyMatch(run -> !mask(run).equals(run));
    }

    /** With those among events that continue the log. */
    LoggedErasures with(Run run) {
        List<Logged> more = null;
        EventBlock events = run.events();
        long position = run.firstPosition();
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset), position++) {
            long[] targets = events.erasedBy(offset, position);
            if (targets.length > 0) {
                more = more == null ? new ArrayList<>(all) : more;
                more.add(new Logged(position, targets));
            }
        }
        return more == null ? this : new LoggedErasures(more);
    }

    /** Those that lie in a range of the log. */
    LoggedErasures between(long from, long toExclusive) {
        int start = countBelow(from);
        int end = countBelow(toExclusive);
        if (end - start == all.size()) {
            return this;
        }
        return start >= end ? NONE : new LoggedErasures(List.copyOf(all.subList(start, end)));
    }

    boolean isAnyBetween(long from, long toExclusive) {
        return countBelow(toExclusive) > countBelow(from);
    }

    private int countBelow(long position) {
        int low = 0;
        for (int high = all.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (all.get(middle).position() < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
