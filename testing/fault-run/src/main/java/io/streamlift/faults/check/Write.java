package io.streamlift.faults.check;

import static java.util.Objects.requireNonNull;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An append with all of its retries, and the place where it was found, if any. */
final class Write {
    final List<Append> calls = new ArrayList<>();
    private long position = Entry.NOWHERE;
    private @Nullable Entry witness;

    Append first() {
        return calls.getFirst();
    }

    void place(long at, Entry shownBy) {
        position = at;
        witness = shownBy;
    }

    boolean isPlaced() {
        return witness != null;
    }

    long position() {
        return position;
    }

    long next() {
        return position + first().count();
    }

    Entry witness() {
        return requireNonNull(witness);
    }

    boolean isConditional() {
        return first().expected() != Entry.NOWHERE;
    }

    /** The earliest of the calls whose answers leave room for having stored it. Every other error says that it was not. */
    Optional<Append> storingCall() {
        return calls.stream()
                .filter(call -> call.outcome() == Outcome.OK || call.outcome() == Outcome.UNKNOWN)
                .min(Comparator.comparingLong(Append::start));
    }
}
