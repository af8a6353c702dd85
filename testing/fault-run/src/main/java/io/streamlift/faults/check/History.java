package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Delivery;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Entry.Recovery;
import io.streamlift.faults.history.Entry.TailOpened;
import io.streamlift.faults.history.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The entries of one stream, in the order they were recorded.
 *
 * <p>A recovery from a copy that lacks events may fork a history. Neither branch is
 * excused from making sense: {@link #until} gives the one that was cut off, and {@link #after} the one that went on.
 */
record History(List<Entry> entries) {
    private static final long HEARD_MICROS = 1_000_000;

    <T extends Entry> List<T> all(Class<T> kind) {
        return entries.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** The recoveries that may have forked it. */
    List<Recovery> forks() {
        return all(Recovery.class).stream()
                .filter(recovery -> recovery.succeeded() && !recovery.whole())
                .toList();
    }

    History untilAnyFork() {
        return forks().stream().findFirst().map(this::until).orElse(this);
    }

    /** The load hears that a stream has been shortened only when the command ends, and may name a position that it no longer has. */
    History withoutErasuresBeyondAFork() {
        List<Recovery> forks = forks();
        return new History(entries.stream()
                .filter(entry -> !(entry instanceof Entry.Erase call
                        && call.outcome() != Outcome.OK
                        && call.outcome() != Outcome.UNKNOWN
                        && forks.stream()
                                .anyMatch(fork -> call.target() >= fork.length()
                                        && call.end() > fork.start()
                                        && call.start() < fork.end() + HEARD_MICROS)))
                .toList());
    }

    /** An erasure takes a position like any append. It is given a number that no event has. */
    History withErasuresAsAppends() {
        List<Entry> all = new ArrayList<>(entries);
        long event = Long.MAX_VALUE / 2;
        for (int index = 0; index < all.size(); index++) {
            if (all.get(index) instanceof Entry.Erase erase) {
                all.set(index, erase.asAppendOf(event++));
            }
        }
        return new History(all);
    }

    /** Its reads leave out erasures and erased events. */
    History withOrdinaryEventsOnly() {
        return new History(entries.stream()
                .map(entry -> entry instanceof Read read ? read.withOrdinaryEventsOnly() : entry)
                .toList());
    }

    /** What a group was told of deletions still holds after a fork. */
    History withoutEventsFedBefore(Recovery fork) {
        return new History(entries.stream()
                .filter(entry ->
                        !(entry instanceof Entry.Fed item && item.end() <= fork.start() && !item.tellsOfDeletion()))
                .toList());
    }

    /** What had been answered when the stream came back. Appends and changes that were answered later were in doubt. */
    History until(Recovery fork) {
        List<Entry> kept = new ArrayList<>();
        for (Entry entry : entries) {
            if (entry.end() <= fork.start()) {
                kept.add(entry);
            } else if (entry instanceof Append call) {
                kept.add(call.inDoubt());
            } else if (entry instanceof Entry.Trim trim) {
                kept.add(trim.inDoubt());
            } else if (entry instanceof Entry.Erase erase) {
                kept.add(erase.inDoubt());
            }
        }
        return new History(kept);
    }

    /** A recovery takes back what was answered before it, but for the appends that lie within the length that it reported. */
    History after(Recovery fork) {
        return without(entry -> entry.end() <= fork.start()
                && !(entry instanceof Append call && call.outcome() == Outcome.OK && call.next() <= fork.length()));
    }

    private History without(Predicate<Entry> takenBack) {
        List<Entry> kept = new ArrayList<>();
        for (Entry entry : entries) {
            if (!takenBack.test(entry)) {
                kept.add(entry);
            } else if (entry instanceof Append call) {
                kept.add(call.outcome() == Outcome.OK || call.outcome() == Outcome.CONFLICT ? call.inDoubt() : call);
            } else if (!(entry instanceof Read || entry instanceof Delivery || entry instanceof TailOpened)) {
                kept.add(entry);
            }
        }
        return new History(kept);
    }
}
