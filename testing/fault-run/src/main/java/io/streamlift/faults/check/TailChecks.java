package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Delivery;
import io.streamlift.faults.history.Entry.Seen;
import io.streamlift.faults.history.Entry.TailEnded;
import io.streamlift.faults.history.Entry.TailOpened;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** Follows each subscription from its opening to its end. What its events hold is for {@link Sequence} to check. */
final class TailChecks {
    /** Several times the longest fault plus the ten seconds after which an unserved tail must end with an error. */
    private static final long SILENCE_MICROS = 90_000_000;

    private final Sequence sequence;
    private final Findings findings;
    private final RunFacts run;
    private final LongUnaryOperator mayBeGone;
    private final Map<Long, Progress> open = new LinkedHashMap<>();

    private record Progress(long next, Entry last, TailOpened opened) {}

    /** A tail may skip only the events below what {@code mayBeGone} gives for the time. */
    TailChecks(Sequence sequence, Findings findings, RunFacts run, LongUnaryOperator mayBeGone) {
        this.mayBeGone = mayBeGone;
        this.sequence = sequence;
        this.findings = findings;
        this.run = run;
    }

    void run(History history) {
        for (Entry entry : history.entries()) {
            if (entry instanceof TailOpened opened) {
                opened(opened);
            } else if (entry instanceof Delivery delivery) {
                delivered(delivery);
            } else if (entry instanceof TailEnded ended) {
                ended(ended);
            }
        }
        open.values().forEach(tail -> findings.add(Promise.RECORD, "a tail has no end", tail.last()));
    }

    private void opened(TailOpened opened) {
        if (opened.asked() != Entry.NOWHERE && !mayFollow(opened.asked(), opened.from(), opened)) {
            findings.add(Promise.P7, "a tail did not start where it asked to", opened);
        }
        checkFailover(opened, opened.start(), opened);
        if (open.put(opened.tail(), new Progress(opened.from(), opened, opened)) != null) {
            findings.add(Promise.P7, "a tail opened twice", opened);
        }
    }

    private void delivered(Delivery delivery) {
        Progress tail = open.get(delivery.tail());
        if (tail == null) {
            findings.add(Promise.P7, "a tail that was not open delivered events", delivery);
            return;
        }
        checkSilence(tail, delivery);
        long next = tail.next();
        for (Seen seen : delivery.seen()) {
            if (!mayFollow(next, seen.at(), delivery)) {
                findings.add(Promise.P7, "a tail gave position " + seen.at() + " for " + next, delivery, tail.last());
            }
            next = seen.at() + 1;
        }
        open.put(delivery.tail(), new Progress(next, delivery, tail.opened()));
    }

    private void ended(TailEnded ended) {
        Progress tail = open.remove(ended.tail());
        if (tail != null) {
            checkSilence(tail, ended);
        }
        if (!ended.error().isEmpty()) {
            if (tail != null) {
                // An idle tail owes nothing, and shows that it was not served only by giving up after a whole deadline.
                checkFailover(tail.opened(), ended.end() - Entry.DEADLINE_MICROS, ended);
                run.spanAt(ended.end()).ifPresent(span -> checkFailover(tail.opened(), span.start(), ended));
            }
            return;
        }
        if (tail == null) {
            findings.add(Promise.P7, "a tail neither opened nor failed", ended);
        } else if (owed(tail, ended) < ended.target()) {
            findings.add(Promise.P7, "a tail went silent at position " + tail.next(), ended, tail.last());
        }
    }

    /**
     * The load's Java tails of steady streams are timed as appends are. An HTTP or gRPC tail depends on the one node that
     * it chose, and the tail of a visitor, whose client is plain "java", is meant to end when its token is revoked.
     */
    private void checkFailover(TailOpened tail, long since, Entry entry) {
        if (run.timed() && tail.stream().contains(Entry.STEADY) && tail.via().startsWith("java-")) {
            run.spanAt(since)
                    .filter(span -> Math.min(entry.end(), span.end()) - since > StreamCheck.FAILOVER_MICROS)
                    .ifPresent(span -> findings.add(
                            Promise.AVAILABILITY,
                            "a tail of a settled stream at factor 3 was not served in 5 s",
                            entry,
                            tail,
                            span));
        }
    }

    private boolean mayFollow(long next, long given, Entry entry) {
        return given == next || (given > next && given <= mayBeGone.applyAsLong(entry.end()));
    }

    private long owed(Progress tail, Entry entry) {
        return Math.max(tail.next(), mayBeGone.applyAsLong(entry.end()));
    }

    private void checkSilence(Progress tail, Entry entry) {
        if (run.timed() && entry.end() - tail.last().end() > StreamCheck.FAILOVER_MICROS) {
            long owedSince =
                    sequence.firstKnown(owed(tail, entry), tail.last().end()).orElse(entry.end());
            checkFailover(tail.opened(), owedSince, entry);
            if (entry.end() - owedSince > SILENCE_MICROS) {
                String what =
                        "a tail owed position " + tail.next() + " for " + Recorder.seconds(entry.end() - owedSince);
                findings.add(Promise.P7, what, entry, tail.last());
            }
        }
    }
}
