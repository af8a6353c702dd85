package io.streamlift.sim.check;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds everything that clients learn about one stream against a single sequence.
 *
 * <p>Checking linearizability needs no search here, because answers name their positions. It is enough to keep one
 * table from position to event, and the highest end that any finished operation has shown: whatever begins later must
 * see at least that end, and must append at or after it.
 */
public final class StreamHistory {
    /** An event, by the batch that it belongs to. */
    private record Origin(Append append, int index) {
        Event event() {
            return append.events.get(index);
        }
    }

    private record Duplicate(Append append, long firstPosition) {}

    private static final Duration SAFE_TO_RETRY = Duration.ofMinutes(2);

    /** A retry may begin within two minutes, and then take as long as any call may. */
    private static final Duration RETRY_WINDOW = SAFE_TO_RETRY.plusSeconds(90);

    /** Clocks that are no further apart than this count as right. */
    public static final Duration CLOCK_AGREEMENT = Duration.ofSeconds(30);

    private final World world;
    private final StreamName name;
    private final Map<UUID, Origin> written = new HashMap<>();
    private final Map<Long, Origin> sequence = new HashMap<>();
    private final Map<Long, Long> times = new HashMap<>();
    private final List<Duplicate> lateDuplicates = new ArrayList<>();
    private final Timing timing;
    private final Keeping keeping;
    private final Erasing erasing;
    private final WholeAppends whole;
    private long knownEnd;

    /** Those of calls that are open or ended unknown. */
    private long eventsInDoubt;

    /** Appends after a rollback may have reached this far, though they were not checked. The final read settles it. */
    private long uncheckedEnd;

    private long checkedBelow = Long.MAX_VALUE;

    public StreamHistory(World world, StreamName name, Timing timing) {
        this.world = world;
        this.name = name;
        this.timing = timing;
        this.keeping = new Keeping(world, this, timing);
        this.erasing = new Erasing(world, this);
        this.whole = new WholeAppends(name);
    }

    public Keeping keeping() {
        return keeping;
    }

    public Erasing erasing() {
        return erasing;
    }

    /** The stream certainly holds this many committed events. Pass it back as {@code endBefore} with the answer. */
    public long knownEnd() {
        return Math.min(knownEnd, checkedBelow);
    }

    public Append prepare(List<Event> events, long expected) {
        Append append = new Append(events, expected, knownEnd(), keeping.truncatedBelow(), world.nowNanos());
        for (int index = 0; index < events.size(); index++) {
            written.put(events.get(index).id(), new Origin(append, index));
        }
        return append;
    }

    public Append prepareErasure(UUID id, long... positions) {
        Event event = Erasure.of(id, positions);
        Append erasure = prepare(List.of(event), Request.ANY_POSITION);
        erasure.erases = Erasure.positionsIn(event);
        erasing.asked(erasure);
        return erasure;
    }

    /** A call begins. If it ends unknown, there is nothing more to report. */
    public void called(Append append) {
        append.callsThatMayStore++;
        append.calledLate |= world.nowNanos() - append.begunNanos > SAFE_TO_RETRY.toNanos();
        eventsInDoubt += append.events.size();
    }

    /** An attempt at the append that begins with this event has reached a node's machine. */
    public void reachedANode(UUID firstEvent) {
        Origin origin = written.get(firstEvent);
        if (origin != null && origin.append.calledLate && !isRemembered(origin.append)) {
            origin.append.endWhenLate = Math.min(origin.append.endWhenLate, knownEnd());
        }
    }

    public void acknowledged(Append append, long first, long next) {
        require(next - first == append.events.size(), "P2", "%s was given positions %d to %d", append, first, next);
        place(append, first);
        saw(next);
        keeping.reached(Math.min(next, checkedBelow));
        eventsInDoubt -= append.events.size();
    }

    public void refused(Append append) {
        append.callsThatMayStore--;
        eventsInDoubt -= append.events.size();
        require(
                append.callsThatMayStore > 0 || !isStored(append),
                "P4",
                "%s is stored at %d, but its writer was told that it was not",
                append,
                append.firstPosition);
    }

    public void conflicted(Append append, long endBefore, long end) {
        require(append.expected != Request.ANY_POSITION, "P3", "%s had no condition, yet met a conflict", append);
        require(end != append.expected, "P3", "%s met a conflict at the very position that it expected", append);
        requireFresh("P3", "a conflict", endBefore, end);
        endedAt(end);
        if (append.expected == Request.STREAM_EXISTS) {
            keeping.saidAbsent(append, end);
            boolean wasStored = isStored(append) && append.firstPosition < endBefore;
            require(
                    !wasStored || !isRemembered(append),
                    "P6",
                    "%s is stored, but a retry of it met a conflict",
                    append);
            refused(append);
            return;
        }
        append.lostItsRace |= end > append.expected;
        requireFirstAnswer(append);
        refused(append);
    }

    /** A read was answered with these events, in rising order: fewer than the limit only if there were no more. */
    public void read(long endBefore, long from, int limit, boolean backward, List<StoredEvent> page) {
        require(page.size() <= limit, "P2", "a read of %d events got %d", limit, page.size());
        if (page.isEmpty()) {
            requireFresh("P2", "an empty page", endBefore, backward ? 0 : from);
            return;
        }
        long first = page.getFirst().position();
        long last = page.getLast().position();
        if (!backward) {
            require(first == from, "P2", "a read from %d began at %d", from, first);
        } else if (last != from) {
            require(from == Request.END || last < from, "P2", "a read back from %d began at %d", from, last);
            requireFresh("P2", "a backward read", endBefore, last + 1);
        }
        if (page.size() < limit) {
            require(!backward || first == 0, "P2", "a backward read stopped short, at %d", first);
            requireFresh("P2", "a read that stopped short", backward ? 0 : endBefore, last + 1);
        }
        shown("P2", first, page);
        if (backward ? last != from : page.size() < limit) {
            endedAt(last + 1);
        }
    }

    /** A read was told that the stream has no events. */
    public void notFound(long endBefore) {
        requireFresh("P2", "\"no such stream\"", endBefore, 0);
    }

    /** A tail that asked to start at {@code asked} was opened at {@code from}. */
    public void subscribed(long endBefore, long asked, long from) {
        if (asked == Request.END) {
            requireFresh("P7", "a tail from the end", endBefore, from);
            endedAt(from);
        } else {
            require(from == asked, "P7", "a tail from %d was opened at %d", asked, from);
        }
    }

    /** A tail that had got as far as {@code next} was given these events. */
    public void delivered(long next, List<StoredEvent> events) {
        shown("P7", next, events);
    }

    /** The stream was read to its end, after every call had finished. */
    public void endsAt(long end) {
        requireFresh("P1", "the final read", knownEnd(), end);
        endedAt(end);
        uncheckedEnd = 0;
        for (Duplicate duplicate : lateDuplicates) {
            Long first = times.get(duplicate.append.firstPosition);
            Long second = times.get(duplicate.firstPosition);
            if (first != null && second != null && timing.stampsAreRight(duplicate.append.begunNanos)) {
                boolean late = Math.abs(second - first)
                        > RETRY_WINDOW.plus(CLOCK_AGREEMENT).toMillis();
                require(late, "P6", "%s was stored again %d ms later", duplicate.append, Math.abs(second - first));
            }
        }
    }

    /** The id of the event at that position, or null if no client has learnt it or it may have been lost. */
    public @Nullable UUID idAt(long position) {
        Origin origin = position < checkedBelow ? sequence.get(position) : null;
        return origin == null ? null : origin.event().id();
    }

    /** Stops checking positions from {@code end} on, where answers from before and after a permitted loss will clash. */
    public void forgiveLossFrom(long end) {
        checkedBelow = Math.min(checkedBelow, end);
        erasing.lostFrom(end);
    }

    /** A recovered copy may differ from what clients saw from here on, even among events that are gone. */
    public void divergesFrom(long position) {
        whole.lostFrom(position);
        erasing.lostFrom(position);
        sequence.keySet().removeIf(each -> each >= position);
        times.keySet().removeIf(each -> each >= position);
    }

    public boolean isForgiven() {
        return checkedBelow != Long.MAX_VALUE;
    }

    public boolean isChecked(long position) {
        return position < checkedBelow;
    }

    /**
     * Forgets what was lost, and checks every position again. No answer from before the loss may still be on its way.
     *
     * @param kept events that must now follow the loss, although they may never have been committed before
     * @param idsFrom the copy that is left lacks the events below this, which were given up for damage, and so their ids
     */
    public void checkAgain(List<UUID> kept, long idsFrom) {
        long lostFrom = checkedBelow;
        knownEnd = knownEnd();
        uncheckedEnd = 0;
        checkedBelow = Long.MAX_VALUE;
        sequence.keySet().removeIf(position -> position >= lostFrom);
        whole.lostFrom(lostFrom);
        times.keySet().removeIf(position -> position >= lostFrom);
        lateDuplicates.removeIf(
                duplicate -> Math.max(duplicate.firstPosition, duplicate.append.firstPosition) >= lostFrom);
        for (Origin origin : written.values()) {
            Append append = origin.append;
            append.endBefore = Math.min(append.endBefore, lostFrom);
            append.endWhenLate =
                    append.endWhenLate == Long.MAX_VALUE ? Long.MAX_VALUE : Math.min(append.endWhenLate, lostFrom);
            append.lostItsRace &= append.expected < lostFrom;
            boolean known = append.firstPosition < lostFrom && append.firstPosition >= idsFrom;
            append.firstPosition = known ? append.firstPosition : Append.UNPLACED;
        }
        long position = lostFrom;
        for (UUID id : kept) {
            Origin origin = requireNonNull(written.get(id));
            origin.append.callsThatMayStore++;
            place(origin.append, position - origin.index);
            saw(++position);
        }
        keeping.afterLoss();
    }

    /** As {@link #checkAgain}, for a stream that went on taking appends after its loss, so that its end is not known. */
    public void checkAgainAfterRollback() {
        long reached = Math.max(knownEnd, uncheckedEnd);
        checkAgain(List.of(), 0);
        uncheckedEnd = reached;
    }

    /** Any other answer has said where the stream ends. */
    public void toldEnd(long endBefore, long end) {
        requireFresh("P2", "an answer about retention", endBefore, end);
        endedAt(end);
    }

    /** Some replica's log ends with this event, or would if it took what it is being sent. */
    public void mayEndWith(UUID id, Supplier<String> where) {
        Origin origin = written.get(id);
        if (origin != null && origin.index < origin.append.events.size() - 1) {
            throw violation("P1", "%s ends after %d of %s", where.get(), origin.index + 1, origin.append);
        }
    }

    private void endedAt(long end) {
        saw(end);
        if (isChecked(end)) {
            whole.endedAt(end);
        }
    }

    boolean hasLateCalls() {
        return written.values().stream().anyMatch(origin -> origin.append.calledLate);
    }

    StreamName name() {
        return name;
    }

    @Nullable
    Append appendAt(long position) {
        Origin origin = isChecked(position) ? sequence.get(position) : null;
        return origin == null ? null : origin.append;
    }

    /** There is no bound if an append may have been stored twice, or the end has moved back. */
    long highestPossibleEnd() {
        return !isForgiven() && lateDuplicates.isEmpty()
                ? Math.max(knownEnd, uncheckedEnd) + eventsInDoubt
                : Long.MAX_VALUE;
    }

    private void shown(String promise, long first, List<StoredEvent> events) {
        long position = first;
        for (StoredEvent stored : events) {
            require(
                    stored.position() == position,
                    promise,
                    "position %d came instead of %d",
                    stored.position(),
                    position);
            Origin origin = written.get(stored.event().id());
            if (origin == null || !isAsWritten(origin, stored)) {
                throw violation(promise, "nobody wrote the event shown at %d", position);
            }
            place(origin.append, position - origin.index);
            // What is committed of an append is all of it.
            saw(position - origin.index + origin.append.events.size());
            if (position < checkedBelow) {
                long time = times.computeIfAbsent(position, _ -> stored.timeMillis());
                require(time == stored.timeMillis(), promise, "the time of event %d changed", position);
            }
            saw(++position);
        }
        keeping.reached(events.isEmpty() ? 0 : Math.min(position, checkedBelow));
    }

    private void place(Append append, long first) {
        if (first == append.firstPosition || first >= checkedBelow) {
            return;
        }
        require(append.callsThatMayStore > 0, "P4", "%s is stored at %d, but was refused", append, first);
        require(
                (append.expected == Request.STREAM_EXISTS || append.isErasure())
                        ? first > append.truncatedBefore && !keeping.wasEmptiedAt(first)
                        : append.expected == Request.ANY_POSITION || append.expected == first,
                "P3",
                "%s is stored at %d",
                append,
                first);
        require(
                first >= append.endBefore,
                "P1",
                "%s is stored at %d, though the stream already ended at %d before it was sent",
                append,
                first,
                append.endBefore);
        append.placedNanos = world.nowNanos();
        erasing.stored(append, first);
        if (isChecked(first + append.events.size() - 1)) {
            whole.placed(append, first);
        }
        boolean fresh = false;
        for (int index = 0; index < append.events.size(); index++) {
            Origin origin = new Origin(append, index);
            Origin earlier = sequence.put(first + index, origin);
            if (earlier != null && !earlier.equals(origin)) {
                throw violation("P1", "position %d went to both %s and %s", first + index, earlier.append, append);
            }
            fresh |= earlier == null;
        }
        if (append.firstPosition == Append.UNPLACED) {
            append.firstPosition = first;
            requireFirstAnswer(append);
        } else if (fresh && isStored(append)) {
            // Only a late call is a new append. An attempt that a node or the network kept waiting is not.
            boolean arrivedLate = Math.max(first, append.firstPosition) >= append.endWhenLate;
            require(arrivedLate, "P6", "%s is stored at both %d and %d", append, append.firstPosition, first);
            lateDuplicates.add(new Duplicate(append, first));
        }
    }

    private void requireFirstAnswer(Append append) {
        require(
                !append.lostItsRace || !isStored(append),
                "P6",
                "%s is stored, but a retry of it met a conflict",
                append);
    }

    private void requireFresh(String promise, String what, long endBefore, long end) {
        require(
                end >= Math.min(endBefore, checkedBelow),
                promise,
                "%s put the end at %d or less, though it was known to be %d beforehand",
                what,
                end,
                endBefore);
    }

    private boolean isRemembered(Append append) {
        return world.nowNanos() - append.begunNanos <= RETRY_WINDOW.toNanos();
    }

    private boolean isStored(Append append) {
        return append.firstPosition != Append.UNPLACED && isChecked(append.firstPosition);
    }

    void saw(long end) {
        knownEnd = Math.max(knownEnd, end);
    }

    /** Whether an erased event may be so is for {@link Erasing} to say. */
    private static boolean isAsWritten(Origin origin, StoredEvent stored) {
        Event event = origin.event();
        return (stored.kind() == StoredEvent.Kind.ERASURE) == origin.append.isErasure()
                && isSame(
                        stored.erased() ? new Event(event.id(), event.type(), new byte[0], new byte[0], false) : event,
                        stored.event());
    }

    private static boolean isSame(Event one, Event other) {
        return one.type().equals(other.type())
                && one.json() == other.json()
                && Arrays.equals(one.metadata(), other.metadata())
                && Arrays.equals(one.data(), other.data());
    }

    @FormatMethod
    private void require(boolean holds, String promise, @FormatString String evidence, Object... values) {
        if (!holds) {
            throw violation(promise, evidence, values);
        }
    }

    @FormatMethod
    private Violation violation(String promise, @FormatString String evidence, Object... values) {
        return new Violation(promise, name + ": " + evidence.formatted(values));
    }
}
