package io.streamlift.sim.check;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * P8 for one stream: what must be gone, and what may be. Answers pass through here on their way to {@link
 * StreamHistory}, which knows no gaps, and reach it with the gaps that were justified taken out.
 *
 * <p>What must be gone is what some finished call has shown to be. What may be gone follows from the registry's record,
 * and each change to that must in turn follow from what clients asked for.
 */
public final class Keeping {
    /** What was certain when a call began. */
    public record Outset(long nanos, long end, long goneBelow, long firstRecorded, boolean deleted) {}

    private static final long NEVER = Long.MAX_VALUE;

    private record Past(Retention retention, long untilNanos, long highestEnd) {}

    private final World world;
    private final StreamHistory history;
    private final List<Past> past = new ArrayList<>();

    /** With what had gone when they were first asked for. What the old limits take after that, the new may keep. */
    private final Map<RetentionChange.Limits, Long> limitsAsked = new HashMap<>();

    private Retention recorded = Retention.EVERYTHING;

    /** When a client was first told of {@link #recorded}, which from then on is certainly in force. */
    private long confirmedSinceNanos;

    private long goneBelow;
    private long truncationAsked;
    private boolean forGoodAsked;
    private int openDeletions;
    private long lastDeletionEndedNanos = -1;

    Keeping(World world, StreamHistory history) {
        this.world = world;
        this.history = history;
    }

    public Outset outset() {
        boolean confirmed = confirmedSinceNanos != NEVER;
        if (confirmed && !history.isForgiven()) {
            goneBelow = Math.max(goneBelow, recorded.firstKept(history.knownEnd()));
        }
        return new Outset(
                world.nowNanos(),
                history.knownEnd(),
                goneBelow,
                recorded.firstPosition(),
                confirmed && recorded.deleted());
    }

    public void called(RetentionChange change) {
        truncationAsked = Math.max(truncationAsked, change.before());
        forGoodAsked |= change.forGood();
        openDeletions += change.before() == Request.END ? 1 : 0;
        if (change.limits() != null) {
            limitsAsked.merge(change.limits(), goneBelow, Math::min);
        }
    }

    /** The call has ended, in whatever way. */
    public void ended(RetentionChange change) {
        if (change.before() == Request.END) {
            openDeletions--;
            lastDeletionEndedNanos = world.nowNanos();
        }
    }

    /** The registry has changed the stream's record. */
    public void recorded(Retention next) {
        if (next.equals(recorded)) {
            return;
        }
        require(recorded.mayBecome(next), "its retention went from " + recorded + " to " + next);
        require(!next.deleted() || forGoodAsked, "it was deleted for good, which nobody asked for");
        require(
                limitsOf(next).equals(limitsOf(recorded)) || limitsAsked.containsKey(limitsOf(next)),
                "nobody asked for " + next);
        long first = next.firstPosition();
        require(
                first <= truncationAsked
                        || mayHaveBeenDeleted(first - 1)
                        || mayBeGoneBelow(first, 0)
                        || limitsAllow(next, first),
                "it was truncated before " + first + ", which nobody asked for");
        if (!limitsOf(next).equals(limitsOf(recorded))) {
            goneBelow = Math.min(goneBelow, Math.max(first, limitsAsked.getOrDefault(limitsOf(next), goneBelow)));
        }
        past.add(new Past(recorded, world.nowNanos(), history.highestPossibleEnd()));
        recorded = next;
        confirmedSinceNanos = NEVER;
        history.saw(first);
    }

    /** A change, or a question, was answered. */
    public void retained(Outset outset, RetentionChange change, long expected, Response.Retained answer) {
        Retention now = answer.record().retention();
        long end = answer.nextPosition();
        requireAlive(outset);
        if (change.forGood()) {
            saidDeleted();
            confirm();
            return;
        }
        history.toldEnd(outset.end, end);
        long least = change.before() != Request.END
                ? change.before()
                : Math.max(expected, Math.min(outset.end, history.knownEnd()));
        require(
                now.firstPosition() >= least
                        && (change.limits() == null || change.limits().equals(limitsOf(now))),
                change + " was answered with " + now);
        require(recorded.firstPosition() >= now.firstPosition(), "the registry does not have " + now);
        require(answer.firstPosition() >= now.firstKept(end), answer + " keeps more than its retention does");
        requireNoneGone(outset, answer.firstPosition());
        requireMayBeGone(outset, answer.firstPosition(), "an answer");
        goneBelow = Math.max(goneBelow, now.firstPosition());
        if (now.equals(recorded)) {
            confirm();
        }
    }

    /** A change was told that the stream ends elsewhere. */
    public void conflicted(Outset outset, long expected, long end) {
        requireAlive(outset);
        require(
                expected != Request.ANY_POSITION && expected != end,
                "expecting " + expected + " met a conflict at " + end);
        history.toldEnd(outset.end, end);
    }

    /** Any request was answered "deleted". */
    public void saidDeleted() {
        require(recorded.deleted(), "it was said to be deleted for good, but its record is " + recorded);
    }

    /** Any request was answered in a way that only a stream that exists can be. */
    public void requireAlive(Outset outset) {
        require(!outset.deleted, "it answered as if it had not been deleted for good");
    }

    /** As {@link StreamHistory#read}. */
    public void read(Outset outset, long from, int limit, boolean backward, List<StoredEvent> page) {
        requireAlive(outset);
        if (page.isEmpty()) {
            // An excused loss may have shortened the stream since the read began.
            long end = Math.min(outset.end, history.knownEnd());
            long wanted = backward && from != Request.END ? Math.min(from + 1, end) : end;
            if (!mayBeGoneBelow(wanted, outset.nanos)) {
                history.read(outset.end, from, limit, backward, page);
            }
            return;
        }
        long first = page.getFirst().position();
        requireShowable(outset, first);
        boolean skipped = !backward && first > from && mayBeGoneBelow(first, outset.nanos);
        boolean metGap = mayBeGoneBelow(backward ? first : page.getLast().position() + 2, outset.nanos);
        history.read(outset.end, skipped ? first : from, metGap ? Math.min(limit, page.size()) : limit, backward, page);
    }

    /** A tail that wanted {@code asked} next was told that it goes on at {@code from}. */
    public void subscribed(Outset outset, long asked, long from) {
        requireAlive(outset);
        if (asked != Request.END && from > asked) {
            requireMayBeGone(outset, from, "a tail at " + asked);
        } else {
            history.subscribed(outset.end, asked, from);
        }
    }

    public void delivered(Outset opened, long next, List<StoredEvent> events) {
        requireShowable(opened, next);
        history.delivered(next, events);
    }

    /** Whether every event below that position may be gone, for a call that began then. What a limit took stays gone. */
    public boolean mayBeGoneBelow(long position, long sinceNanos) {
        return position <= recorded.firstPosition()
                || limitsAllow(recorded, position)
                || past.stream()
                        .anyMatch(old -> old.untilNanos >= sinceNanos
                                ? limitsAllow(old.retention, position)
                                : limitsAllow(old.retention, position, old.highestEnd, old.untilNanos));
    }

    /** Below this, no replica of a cluster that has been left alone for some minutes may store anything. */
    public long reclaimableBelow() {
        long end = history.knownEnd();
        if (!history.clocksAlwaysAgreed() && !recorded.deleted()) {
            return 0; // An event that was stamped days ahead must be kept until then, in case it is retried.
        }
        return recorded.hasExpired(0, Limits.ID_MEMORY_MILLIS) ? end : recorded.firstKept(end);
    }

    long firstRecorded() {
        return recorded.firstPosition();
    }

    /** A permitted loss has moved the end back, and with it what a limit on the count hides. */
    void afterLoss() {
        goneBelow = Math.min(goneBelow, recorded.firstPosition());
        history.saw(recorded.firstPosition());
    }

    private void confirm() {
        confirmedSinceNanos = Math.min(confirmedSinceNanos, world.nowNanos());
    }

    private boolean limitsAllow(Retention retention, long position) {
        return limitsAllow(retention, position, history.highestPossibleEnd(), world.nowNanos());
    }

    private boolean limitsAllow(Retention retention, long position, long highestEnd, long atNanos) {
        if (retention.deleted()
                || (retention.maxCount() != Retention.UNLIMITED && position <= highestEnd - retention.maxCount())) {
            return true;
        }
        Append last = history.appendAt(position - 1);
        return retention.maxAgeMillis() != Retention.UNLIMITED
                && (last == null
                        || !history.clocksAlwaysAgreed()
                        || (atNanos - last.begunNanos) / 1_000_000 + StreamHistory.CLOCK_AGREEMENT.toMillis()
                                >= retention.maxAgeMillis());
    }

    /** "Delete all" takes nothing that was sent after it had ended. */
    private boolean mayHaveBeenDeleted(long position) {
        Append append = history.appendAt(position);
        return openDeletions > 0 || (append == null ? 0 : append.begunNanos) <= lastDeletionEndedNanos;
    }

    private void requireShowable(Outset outset, long position) {
        requireNoneGone(outset, position);
        Append append = history.appendAt(position);
        boolean inForce = confirmedSinceNanos <= outset.nanos;
        if (append != null && inForce && history.clocksAlwaysAgreed()) {
            long leastAge = millisSince(append.placedNanos)
                    - millisSince(outset.nanos)
                    - StreamHistory.CLOCK_AGREEMENT.toMillis();
            require(!recorded.hasExpired(0, leastAge), "event " + position + " was shown after it had expired");
        }
    }

    private void requireNoneGone(Outset outset, long position) {
        long gone = Math.min(outset.goneBelow, history.isForgiven() ? outset.firstRecorded : goneBelow);
        require(position >= gone, "event " + position + " came back, though all below " + gone + " had gone");
    }

    private void requireMayBeGone(Outset outset, long position, String what) {
        require(mayBeGoneBelow(position, outset.nanos), what + " skipped to " + position + " under " + recorded);
    }

    private long millisSince(long nanos) {
        return (world.nowNanos() - nanos) / 1_000_000;
    }

    private static RetentionChange.Limits limitsOf(Retention retention) {
        return new RetentionChange.Limits(retention.maxAgeMillis(), retention.maxCount());
    }

    private void require(boolean holds, String evidence) {
        if (!holds) {
            throw new Violation("P8", history.name() + ": " + evidence);
        }
    }
}
