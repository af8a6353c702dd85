package io.streamlift.faults.check;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Fed;
import io.streamlift.faults.history.Entry.GroupBegan;
import io.streamlift.faults.history.Entry.News;
import io.streamlift.faults.history.Entry.Recovery;
import io.streamlift.faults.history.Entry.Trim;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** P10 for one stream and one group: what it was told, in which order, and whether that is all. */
final class FeedChecks {
    private final History history;
    private final Findings findings;
    private final GroupBegan group;
    private final List<Trim> changes;
    private final LongUnaryOperator mayBeGoneAt;

    /** The calls that were acknowledged, by the last position that each was given, of the events that the group is owed. */
    private final NavigableMap<Long, Entry> owed = new TreeMap<>();

    private long firstOwed = Long.MAX_VALUE;

    /** The group has been told of every owed position below this. */
    private long reached;

    private long truncatedBelow;

    FeedChecks(History history, GroupBegan group, LongUnaryOperator mayBeGoneAt, Findings findings) {
        this.mayBeGoneAt = mayBeGoneAt;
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

    void checkItems() {
        items().sorted(Comparator.comparingLong(Fed::end)).forEach(this::take);
    }

    /** For a group that the run has waited for, after {@link #checkItems}. */
    void checkNothingIsOwed() {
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

    /** One item may stand for several recoveries, and a deletion for good for them all. */
    void checkToldOfRecoverySince(long time) {
        history.all(Recovery.class).stream()
                .filter(recovery -> recovery.succeeded() && recovery.start() > time)
                .filter(recovery -> items().noneMatch(item -> item.news() == News.DELETED
                        || (item.news() == News.RECOVERED && item.end() > recovery.start())))
                .forEach(
                        recovery -> findings.add(Promise.P10, "a group was never told of a recovery", recovery, group));
    }

    private Stream<Fed> items() {
        return history.all(Fed.class).stream().filter(item -> item.group() == group.group());
    }

    /** A truncation that an older change had made already is no news, and the run makes none before its first group. */
    private long takenBy(Trim change) {
        return switch (change.kind()) {
            case TRUNCATE -> change.change().amount();
            case DELETE -> Math.max(change.change().expected(), owedBefore(change.start()));
            case DELETE_FOR_GOOD -> Long.MAX_VALUE;
            case LOOK, LIMIT -> 0;
        };
    }

    private long owedBefore(long time) {
        return owed.descendingMap().entrySet().stream()
                .filter(each -> each.getValue().end() < time)
                .findFirst()
                .map(each -> each.getKey() + 1)
                .orElse(0L);
    }

    private void take(Fed item) {
        if (item.news() != News.RECOVERED && item.from() > Math.max(reached, firstOwed)) {
            findings.add(Promise.P10, "a group was given a position before an earlier one", item, group);
        }
        if (item.news() == News.EVENTS && !isDense(item)) {
            findings.add(Promise.P10, "an item's events are not a gap-free run", item);
        }
        if (!wasCaused(item)) {
            findings.add(Promise.P10, "a group was told " + item.news() + ", which nobody had caused", item);
        }
        reached = item.news() == News.RECOVERED
                ? Math.max(truncatedBelow, Math.min(reached, item.next()))
                : Math.max(reached, item.next());
        if (item.tellsOfDeletion()) {
            truncatedBelow = Math.max(truncatedBelow, item.next());
        }
    }

    private static boolean isDense(Fed item) {
        return item.seen().stream()
                .map(Entry.Seen::at)
                .toList()
                .equals(LongStream.range(item.from(), item.next()).boxed().toList());
    }

    private boolean wasCaused(Fed item) {
        return switch (item.news()) {
            case EVENTS -> true;
            case SKIPPED -> mayBeGone(item) || mayBeDeleted(item);
            case TRUNCATED -> mayBeGone(item) && wasOrdered(item, change -> isTruncationBefore(change, item.next()));
            case DELETED -> mayBeDeleted(item);
            case RECOVERED ->
                history.all(Recovery.class).stream()
                        .anyMatch(recovery -> recovery.succeeded() && recovery.start() < item.end());
        };
    }

    private boolean mayBeGone(Fed item) {
        return item.next() <= mayBeGoneAt.applyAsLong(item.end());
    }

    private boolean mayBeDeleted(Fed item) {
        return wasOrdered(item, change -> change.kind() == Change.Kind.DELETE_FOR_GOOD);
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
