package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.WrongClock;
import java.util.List;

/**
 * The times at which a node's clock was wrong, in order, and what the documented limits excuse for them: P6 needs clocks
 * that agree within 30 s, and the age of an event is judged by the nodes' clocks. Nothing else depends on a clock.
 */
record WrongClocks(List<WrongClock> all) {
    static final long TOLERATED_MICROS = 30_000_000;

    /** Only an append with no expected position, if a clock was too far out between its first attempt and its last. */
    boolean excuseStoringTwice(Write write) {
        long start = write.calls.stream().mapToLong(Append::start).min().orElseThrow();
        long end = write.calls.stream().mapToLong(Append::end).max().orElseThrow();
        return !write.isConditional()
                && all.stream()
                        .anyMatch(wrong -> wrong.spreadMicros() > TOLERATED_MICROS
                                && wrong.start() <= end
                                && start <= wrong.end());
    }

    /** Whether only right clocks judged the requests that began between these times, and ran until their deadline. */
    boolean wereRight(long from, long to) {
        return all.stream().noneMatch(wrong -> wrong.start() - Entry.DEADLINE_MICROS <= to && from <= wrong.end());
    }

    /** A number that changes whenever a request may next meet a wrong clock. */
    int eraAt(long time) {
        return (int) all.stream()
                .filter(wrong -> wrong.start() - Entry.DEADLINE_MICROS <= time)
                .count();
    }

    /** The latest that an event can have been sent, if by {@code now} some node has taken it to be from before the time. */
    long latestThatMaySeemBefore(long time, long now) {
        return all.stream()
                .filter(wrong -> wrong.start() < now)
                .mapToLong(wrong -> Math.min(Math.min(wrong.end(), now), time + wrong.spreadMicros()))
                .reduce(time, Math::max);
    }
}
