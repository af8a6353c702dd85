package io.streamlift.faults.check;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Change.Kind;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Delivery;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Entry.Seen;
import io.streamlift.faults.history.Entry.TailOpened;
import io.streamlift.faults.history.Entry.Trim;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * P8, for a stream that is truncated, limited or deleted: what has gone is never shown again, and nothing goes that was
 * not asked to. These take the place of {@link ReadChecks}.
 */
final class RetentionChecks {
    private final History history;
    private final Sequence sequence;
    private final Findings findings;
    private final Floor floor;

    RetentionChecks(History history, Sequence sequence, UnmeasuredTime unmeasured, Findings findings) {
        this.history = history;
        this.sequence = sequence;
        this.findings = findings;
        this.floor = new Floor(history.all(Trim.class), sequence, unmeasured);
    }

    /**
     * gRPC calls a stream whose events have all gone "no stream", in a conflict too. Such an answer gives no length, so
     * all that it says is that the append was not stored.
     */
    static History withoutEmptyConflicts(History history) {
        return new History(history.entries().stream()
                .map(entry -> entry instanceof Append call
                                && call.via().startsWith(Entry.GRPC)
                                && call.outcome() == Outcome.CONFLICT
                                && call.next() == 0
                        ? call.withOutcome(Outcome.REFUSED)
                        : entry)
                .toList());
    }

    Floor floor() {
        return floor;
    }

    void run() {
        // First, since what one read finds missing, no later one may show.
        history.all(Read.class).forEach(this::checkShape);
        history.all(Trim.class).forEach(this::checkChange);
        history.all(Read.class).forEach(read -> checkShown(read.seen(), read.start(), read));
        Map<Long, Long> tailStarts = new HashMap<>();
        history.all(TailOpened.class).forEach(opened -> tailStarts.put(opened.tail(), opened.start()));
        for (Delivery delivery : history.all(Delivery.class)) {
            checkShown(delivery.seen(), tailStarts.getOrDefault(delivery.tail(), 0L), delivery);
        }
        history.all(Entry.Call.class).stream()
                .filter(RetentionChecks::showsDeletion)
                .min(Comparator.comparingLong(Entry::end))
                .ifPresent(first -> {
                    checkCause(first);
                    checkStaysDeleted(first);
                });
    }

    private void checkShape(Read read) {
        long known = sequence.lengthBefore(read.start());
        if (read.outcome() == Outcome.NO_SUCH_STREAM && !read.via().startsWith(Entry.GRPC)) {
            sequence.checkAtMost(0, read.start(), read, Promise.P2);
        } else if (read.outcome() == Outcome.NO_SUCH_STREAM) {
            checkMissing(known, read.start(), read);
        } else if (read.outcome() != Outcome.OK) {
            return;
        } else if (read.seen().isEmpty() && read.backward()) {
            checkMissing(read.from() == Entry.NOWHERE ? known : Math.min(known, read.from() + 1), read.start(), read);
        } else if (read.seen().isEmpty()) {
            checkMissing(known > read.from() ? known : 0, read.start(), read);
        } else if (!isARun(read)) {
            findings.add(Promise.P2, "a read is not the gap-free run that was asked for", read);
        } else {
            checkEnds(read);
        }
    }

    /** Each end of a read is where it was asked to be, or at an end of what the stream kept. */
    private void checkEnds(Read read) {
        long first = read.seen().getFirst().at();
        long last = read.seen().getLast().at();
        boolean isShort = read.seen().size() < read.limit();
        if (read.backward()) {
            if (first != read.from()) {
                sequence.checkLength(first + 1, read.start(), read, Promise.P2);
            }
            checkMissing(isShort ? last : 0, read.start(), read);
        } else {
            checkMissing(first > read.from() ? first : 0, read.start(), read);
            // A read also stops where the next events have just been deleted.
            if (isShort && floor.mayBeGoneAt(read.end()) <= last + 1) {
                sequence.checkLength(last + 1, read.start(), read, Promise.P2);
            }
        }
    }

    private static boolean isARun(Read read) {
        long first = read.seen().getFirst().at();
        boolean inRange = read.backward() ? read.from() == Entry.NOWHERE || first <= read.from() : first >= read.from();
        return inRange && ReadChecks.isDense(read) && read.seen().size() <= read.limit();
    }

    private void checkChange(Trim trim) {
        Change change = trim.change();
        if (trim.next() != Entry.NOWHERE) {
            sequence.checkLength(trim.next(), trim.start(), trim, Promise.P8);
        }
        if (trim.outcome() == Outcome.CONFLICT && change.hasCondition() && trim.next() == change.expected()) {
            findings.add(Promise.P8, "a change was told of a conflict where there was none", trim);
        }
        if (trim.outcome() != Outcome.OK || change.kind() == Kind.DELETE_FOR_GOOD) {
            return;
        }
        if (change.hasCondition() && sequence.lengthBefore(trim.start()) > change.expected()) {
            findings.add(Promise.P8, "a change was made though its condition did not hold", trim);
        }
        if (trim.first() != Entry.NOWHERE) {
            checkMissing(trim.first(), trim.start(), trim);
            checkKept(trim.first(), trim.start(), trim);
            if (trim.first()
                    < Math.max(
                            change.kind() == Kind.TRUNCATE ? change.amount() : 0,
                            change.kind() == Kind.DELETE ? change.expected() : 0)) {
                findings.add(Promise.P8, "a change's answer keeps what it was to delete", trim);
            }
        }
    }

    /** The answer shows that nothing below the position is kept. */
    private void checkMissing(long position, long start, Entry answer) {
        if (position == 0) {
            return;
        }
        long allowed = floor.mayBeGoneAt(answer.end());
        if (position > allowed) {
            String what =
                    "events below " + position + " have gone, though only those below " + allowed + " were asked to";
            findings.add(Promise.P8, what, answer);
        } else {
            floor.observe(position, start, answer);
        }
    }

    private void checkShown(List<Seen> seen, long start, Entry answer) {
        seen.stream().mapToLong(Seen::at).min().ifPresent(lowest -> checkKept(lowest, start, answer));
    }

    private void checkKept(long position, long start, Entry answer) {
        floor.goneBefore(start)
                .filter(gone -> position < gone.value())
                .ifPresent(gone -> findings.add(
                        Promise.P8,
                        "position " + position + " is shown, after those below " + gone.value() + " had gone",
                        answer,
                        gone.witness()));
    }

    private static boolean showsDeletion(Entry.Call call) {
        return call.outcome() == Outcome.DELETED
                || (call instanceof Trim trim && trim.kind() == Kind.DELETE_FOR_GOOD && trim.outcome() == Outcome.OK);
    }

    /** However late a conditional deletion takes effect, the stream must never have been longer than it expected. */
    private void checkCause(Entry.Call first) {
        List<Trim> causes = history.all(Trim.class).stream()
                .filter(trim -> trim.kind() == Kind.DELETE_FOR_GOOD && trim.start() < first.end())
                // Its own earlier attempt may be what answered it "deleted".
                .filter(trim -> trim.mayHaveActed() || trim.outcome() == Outcome.DELETED)
                .toList();
        Optional<Ratchet.Mark> length = sequence.knownBefore(Long.MAX_VALUE);
        if (causes.isEmpty()) {
            findings.add(Promise.P8, "the stream is deleted for good, which nobody was granted", first);
        } else if (length.isPresent()
                && causes.stream()
                        .map(Trim::change)
                        .allMatch(change -> change.hasCondition()
                                && change.expected() < length.get().value())) {
            String what = "a conditional deletion for good took events beyond the position that it expected";
            findings.add(Promise.P8, what, first, causes.getLast(), length.get().witness());
        }
    }

    /** By P6, the retry of an append that was stored before the deletion may get its first answer instead of "deleted". */
    private boolean isFirstAnswer(Entry.Call call, Entry.Call deletion) {
        return call instanceof Append retry
                && retry.outcome() == Outcome.OK
                && sequence.writes().stream()
                        .filter(write -> write.first().event() == retry.event())
                        .flatMap(write -> write.storingCall().stream())
                        .anyMatch(storing -> storing.start() < deletion.end());
    }

    private void checkStaysDeleted(Entry.Call first) {
        String what = "the stream was served after it was deleted for good";
        for (Entry.Call call : history.all(Entry.Call.class)) {
            boolean served = call.outcome() == Outcome.OK
                    || call.outcome() == Outcome.CONFLICT
                    || call.outcome() == Outcome.NO_SUCH_STREAM;
            if (call.start() > first.end() && served && !showsDeletion(call) && !isFirstAnswer(call, first)) {
                findings.add(Promise.P8, what, call, first);
            }
        }
        Set<Long> late = history.all(TailOpened.class).stream()
                .filter(opened -> opened.start() > first.end())
                .map(TailOpened::tail)
                .collect(Collectors.toSet());
        history.all(Delivery.class).stream()
                .filter(delivery -> late.contains(delivery.tail()))
                .forEach(delivery -> findings.add(Promise.P8, what, delivery, first));
    }
}
