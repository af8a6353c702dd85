package io.streamlift.faults.check;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Fed;
import io.streamlift.faults.history.Entry.GroupBegan;
import io.streamlift.faults.history.Entry.News;
import io.streamlift.faults.history.Entry.Trim;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** P10 for one stream and one group: what it was told, in which order, and whether that is all. */
final class FeedChecks {
    private final History history;
    private final Findings findings;
    private final GroupBegan group;
    private final List<Trim> changes;

    /** The calls that were acknowledged, by the last position that each was given, of the events that the group is owed. */
    private final NavigableMap<Long, Entry> owed = new TreeMap<>();

    private long firstOwed = Long.MAX_VALUE;

    /** The group has been told of every owed position below this. */
    private long reached;

    private long truncatedBelow;

    FeedChecks(History history, Findings findings, GroupBegan group) {
        this.history = history;
        this.findings = findings;
        this.group = group;
        changes = history.all(Trim.class).stream().filter(Trim::mayHaveActed).toList();
        // A retry is answered with the position of an attempt that may be older than the group.
        Set<Long> older = new HashSet<>();
        history.all(Append.class).stream()
                .filter(call -> call.start() <= group.end())
                .forEach(call -> older.add(call.event()));
        for (Append call : history.all(Append.class)) {
            if (call.outcome() == Outcome.OK && !older.contains(call.event())) {
                owe(call.position(), call.next(), call);
            }
        }
        for (Entry.Erase call : history.all(Entry.Erase.class)) {
            if (call.outcome() == Outcome.OK && call.start() > group.end()) {
                owe(call.position(), call.position() + 1, call);
            }
        }
    }

    private void owe(long position, long next, Entry call) {
        firstOwed = Math.min(firstOwed, position);
        owed.put(next - 1, call);
    }

    /** It {@code isOwedAll} if the run has waited for it, and the stream was never lost. */
    void check(boolean isOwedAll) {
        history.all(Fed.class).stream()
                .filter(item -> item.group() == group.group())
                .sorted(Comparator.comparingLong(Fed::end))
                .forEach(this::take);
        if (!isOwedAll) {
            return;
        }
        if (!owed.isEmpty() && owed.lastKey() >= reached) {
            findings.add(
                    Promise.P10,
                    "a group was never given an acknowledged event",
                    owed.ceilingEntry(reached).getValue(),
                    group);
        }
        for (Trim change : changes) {
            if (change.outcome() == Outcome.OK && change.start() > group.end() && takenBy(change) > truncatedBelow) {
                findings.add(Promise.P10, "a group was never told of a deletion", change, group);
            }
        }
    }

    /** A truncation that an older change had made already is no news, and the run makes none before its first group. */
    private static long takenBy(Trim change) {
        return switch (change.kind()) {
            case TRUNCATE -> change.change().amount();
            case DELETE -> change.change().expected();
            case DELETE_FOR_GOOD -> Long.MAX_VALUE;
            case LOOK, LIMIT -> 0;
        };
    }

    private void take(Fed item) {
        if (item.from() > Math.max(reached, firstOwed) && item.news() != News.RECOVERED) {
            findings.add(Promise.P10, "a group was given a position before an earlier one", item, group);
        }
        boolean isFounded = switch (item.news()) {
            case EVENTS -> true;
            case SKIPPED -> !changes.isEmpty();
            case TRUNCATED -> wasOrdered(item, change -> isTruncationBefore(change, item.next()));
            case DELETED -> wasOrdered(item, change -> change.kind() == Change.Kind.DELETE_FOR_GOOD);
            case RECOVERED -> false;
        };
        if (!isFounded) {
            findings.add(Promise.P10, "a group was told " + item.news() + ", which nobody had caused", item);
        }
        reached = Math.max(reached, item.next());
        if (item.news() == News.TRUNCATED || item.news() == News.DELETED) {
            truncatedBelow = Math.max(truncatedBelow, item.next());
        }
    }

    private boolean wasOrdered(Fed item, Predicate<Change> causes) {
        return changes.stream().anyMatch(call -> call.start() < item.end() && causes.test(call.change()));
    }

    private static boolean isTruncationBefore(Change change, long position) {
        return change.kind() == Change.Kind.TRUNCATE
                ? change.amount() == position
                : change.kind() == Change.Kind.DELETE && (!change.hasCondition() || change.expected() == position);
    }
}
