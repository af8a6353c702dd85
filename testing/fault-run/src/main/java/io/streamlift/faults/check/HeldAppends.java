package io.streamlift.faults.check;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Span;
import io.streamlift.faults.history.Entry.Trim;
import io.streamlift.faults.history.Outcome;
import java.util.stream.Stream;

/**
 * The one case in which a stream's appends may wait for the registry (docs/guide/retention.md): a change that has a condition,
 * or loosens a count, was under way as the registry failed. It holds appends from when it is asked for until the
 * registry has settled it, and no longer.
 */
record HeldAppends(History history, RunFacts run, Span fault) {
    /** A span starts just before its fault is dealt, which takes a moment on a busy machine. */
    private static final long ONSET_MICROS = 1_000_000;

    boolean excuses(Append append) {
        return history.all(Trim.class).stream()
                .filter(trim -> trim.start() < onset() && trim.end() > fault.start())
                .filter(trim -> trim.change().hasCondition() ? mayHaveHeld(trim) : mayLoosen(trim))
                .anyMatch(trim -> {
                    long settled = settledBy(trim);
                    long waitedAfter = Math.min(append.end(), fault.end()) - settled;
                    return append.end() > trim.start()
                            && append.start() < settled
                            && waitedAfter <= StreamCheck.FAILOVER_MICROS;
                });
    }

    private long onset() {
        return fault.start() + ONSET_MICROS;
    }

    /** A change whose condition had failed before it was asked for closes nothing. */
    private boolean mayHaveHeld(Trim trim) {
        return acknowledged()
                .noneMatch(append -> append.end() < trim.start()
                        && append.next() > trim.change().expected());
    }

    /** Whether it is a limit with a higher count than one that may have been in force. */
    private boolean mayLoosen(Trim trim) {
        return trim.kind() == Change.Kind.LIMIT
                && limits().anyMatch(old ->
                        old.start() < trim.end() && countOf(old) < countOf(trim) && !wasReplaced(old, trim.start()));
    }

    /** One that ended unknown may take effect at any later time. */
    private boolean wasReplaced(Trim limit, long time) {
        return limit.outcome() == Outcome.OK
                && limits().anyMatch(next ->
                        next.outcome() == Outcome.OK && next.start() > limit.end() && next.end() < time);
    }

    /**
     * When the stream must have been open again: once the change had succeeded, once a registry that lost only its leader
     * had elected another, or once the stream had been seen to take an append. It cannot close again in the same outage.
     */
    private long settledBy(Trim trim) {
        long answered = trim.outcome() == Outcome.OK ? trim.end() : Long.MAX_VALUE;
        long back = run.harmsOnlyTheRegistrysLeader(fault) ? onset() + StreamCheck.FAILOVER_MICROS : fault.end();
        long seenOpen = acknowledged()
                .filter(append -> append.start() > onset())
                .mapToLong(Append::end)
                .min()
                .orElse(Long.MAX_VALUE);
        return Math.min(answered, Math.min(back, seenOpen));
    }

    private Stream<Append> acknowledged() {
        return history.all(Append.class).stream().filter(append -> append.outcome() == Outcome.OK);
    }

    private Stream<Trim> limits() {
        return history.all(Trim.class).stream().filter(trim -> trim.kind() == Change.Kind.LIMIT && trim.mayHaveActed());
    }

    private static long countOf(Trim limit) {
        long count = limit.change().amount();
        return count == Change.UNLIMITED ? Long.MAX_VALUE : count;
    }
}
