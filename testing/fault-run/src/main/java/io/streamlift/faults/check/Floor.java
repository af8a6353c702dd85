package io.streamlift.faults.check;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Change.Kind;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Trim;
import io.streamlift.faults.history.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Bounds on the first position that a stream keeps, at any time: what must have gone by then, and what may have.
 *
 * <p>A change that was answered took effect while it was out. One that ended "unknown" may take effect until a later
 * one is answered, but takes no more than its condition allowed, and nothing that was sent after it. Any other took nothing.
 */
final class Floor {
    /** How late an event may expire, besides the time that was not measured. None may expire early. */
    private static final long LATE_MICROS = 1_000_000;

    /** A node begins a change up to 2 s after it came, and then needs a moment to notice that its caller has gone. */
    private static final long STALE_MICROS = 3_000_000;

    private final Sequence sequence;
    private final List<Effect> effects = new ArrayList<>();
    private final NavigableMap<Long, Long> longest = new TreeMap<>();
    private final List<Trim> limits;
    private final List<Unsettled> unsettled;
    private final UnmeasuredTime unmeasured;
    private final Ratchet gone = new Ratchet();

    /** What may have gone by its age. */
    private final Ratchet expired = new Ratchet();

    /** A change that may have been made. A limit was surely in force until one time, and surely not after another. */
    private record Effect(Trim trim, long heldUntil, long overAt) {}

    /** A limit, and the time by which it had been set if it ever was. */
    private record Unsettled(Trim limit, long until) {}

    Floor(List<Trim> trims, Sequence sequence, UnmeasuredTime unmeasured) {
        this.unmeasured = unmeasured;
        this.sequence = sequence;
        List<Trim> possible = trims.stream().filter(Trim::mayHaveActed).toList();
        this.limits =
                possible.stream().filter(trim -> trim.kind() == Kind.LIMIT).toList();
        this.unsettled = limits.stream()
                .map(limit -> new Unsettled(limit, settledAt(limit)))
                .toList();
        possible.forEach(trim -> effects.add(new Effect(trim, heldUntil(trim), overAt(trim))));
        measure();
        trims.stream().filter(trim -> trim.outcome() == Outcome.OK).forEach(this::learnFrom);
    }

    /**
     * An answer to a request made at {@code start} showed that nothing below the position is kept. That holds for good,
     * unless a limit was being set just then: what an old age took meanwhile, the new one may keep.
     */
    void observe(long position, long start, Entry answer) {
        boolean aged = limits.stream()
                .anyMatch(
                        limit -> limit.start() < answer.end() && limit.change().seconds() != Change.UNLIMITED);
        if (!aged) {
            gone.raise(position, answer);
        } else if (rivals(start, answer).noneMatch(limit -> limit.start() < answer.end())) {
            expired.raise(position, answer);
        }
    }

    /** What no request made at this time may be shown, and the answer that proves it. */
    Optional<Ratchet.Mark> goneBefore(long time) {
        Ratchet.Mark highest = Stream.of(gone, expired)
                .flatMap(ratchet -> ratchet.before(time).stream())
                .max(Comparator.comparingLong(Ratchet.Mark::value))
                .orElse(null);
        for (Effect effect : effects) {
            Trim trim = effect.trim();
            long until = Math.min(time, effect.heldUntil());
            if (trim.kind() == Kind.LIMIT && trim.outcome() == Outcome.OK && trim.end() < until) {
                long position = cut(
                        trim.change(),
                        sequence.lengthBefore(until),
                        age -> sequence.lengthBefore(unmeasured.before(until, age + LATE_MICROS)));
                if (highest == null || position > highest.value()) {
                    highest = new Ratchet.Mark(position, trim);
                }
            }
        }
        return Optional.ofNullable(highest);
    }

    /** The most that anything asked for before this time can have taken, short of a deletion for good. */
    long mayBeGoneAt(long time) {
        return effects.stream()
                .filter(effect -> effect.trim().start() < time)
                .mapToLong(effect -> reach(effect.trim(), Math.min(time, effect.overAt())))
                .max()
                .orElse(0);
    }

    private long reach(Trim trim, long until) {
        Change change = trim.change();
        return switch (change.kind()) {
            case LOOK, DELETE_FOR_GOOD -> 0;
            case TRUNCATE -> change.amount();
            case DELETE ->
                change.hasCondition()
                        ? change.expected()
                        : trim.next() != Entry.NOWHERE ? trim.next() : longestAt(until);
            case LIMIT -> cut(change, longestAt(until), age -> longestAt(until - age));
        };
    }

    private static long cut(Change limit, long length, LongUnaryOperator lengthMicrosAgo) {
        long byCount = limit.amount() == Change.UNLIMITED ? 0 : length - limit.amount();
        long byAge = limit.seconds() == Change.UNLIMITED ? 0 : lengthMicrosAgo.applyAsLong(limit.seconds() * 1_000_000);
        return Math.max(0, Math.max(byCount, byAge));
    }

    private void learnFrom(Trim trim) {
        Change change = trim.change();
        if (change.kind() == Kind.TRUNCATE) {
            gone.raise(change.amount(), trim);
        } else if (change.kind() == Kind.DELETE) {
            gone.raise(Math.max(change.expected(), sequence.lengthBefore(trim.start())), trim);
        }
        if (trim.first() != Entry.NOWHERE) {
            observe(trim.first(), trim.start(), trim);
        }
    }

    /** When another limit was first asked for that may have come after this one. */
    private long heldUntil(Trim limit) {
        return rivals(limit.start(), limit).mapToLong(Trim::start).min().orElse(Long.MAX_VALUE);
    }

    /** The other limits that may have been set after this time. */
    private Stream<Trim> rivals(long time, Entry own) {
        return unsettled.stream()
                .filter(other -> other.until() > time && !other.limit().equals(own))
                .map(Unsettled::limit);
    }

    /** A limit is over when one has been answered that surely came after it. Any other change has its reach when it ends. */
    private long overAt(Trim trim) {
        return trim.kind() == Kind.LIMIT ? nextLimitAfter(lastChance(trim)) : lastChance(trim);
    }

    private long settledAt(Trim limit) {
        return limit.outcome() == Outcome.OK ? limit.end() : nextLimitAfter(lastChance(limit));
    }

    /** The last time at which the change can have looked at the stream. A Java client does that itself. */
    private static long lastChance(Trim trim) {
        return trim.end() + (trim.outcome() == Outcome.OK || trim.via().startsWith("java") ? 0 : STALE_MICROS);
    }

    private long nextLimitAfter(long time) {
        return limits.stream()
                .filter(limit -> limit.outcome() == Outcome.OK && limit.start() > time)
                .mapToLong(Trim::end)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** The stream is no longer than the appends sent so far can have made it. One that was never seen may lie on top. */
    private void measure() {
        List<Write> stored = sequence.writes().stream()
                .filter(write -> write.storingCall().isPresent())
                .sorted(Comparator.comparingLong(Floor::sent))
                .toList();
        long placed = 0;
        long unseen = 0;
        for (Write write : stored) {
            if (write.isPlaced()) {
                placed = Math.max(placed, write.next());
            } else {
                unseen += write.first().count();
            }
            longest.put(sent(write), placed + unseen);
        }
    }

    private long longestAt(long time) {
        Map.Entry<Long, Long> step = longest.floorEntry(time);
        return step == null ? 0 : step.getValue();
    }

    /** When the first call began that can have put the append in this place. One that was told another place did not. */
    private static long sent(Write write) {
        return write.calls.stream()
                .filter(call -> call.outcome() == Outcome.UNKNOWN
                        || (call.outcome() == Outcome.OK && call.position() == write.position()))
                .mapToLong(Entry.Append::start)
                .min()
                .orElseGet(() -> write.storingCall().orElseThrow().start());
    }
}
