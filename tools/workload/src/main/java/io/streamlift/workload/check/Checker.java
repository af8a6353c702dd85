package io.streamlift.workload.check;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.workload.format.Payloads;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Share;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds the store's answers against what was sent, and against each other.
 *
 * <p>The first answer to mention an event fixes its position, be it an acknowledgement, a page or a delivery. Every
 * later one must agree, and so must the final log. That checks any number of reads without remembering one.
 */
public final class Checker {
    public static final int ANY_POSITION = -1;

    /** Stands in for the scheduled time of an event that has none, such as a preloaded one. */
    public static final long UNTIMED = -1;

    private final Population population;
    private final Payloads payloads;
    private final Streams streams;
    private final Ledger ledger;
    private final Violations violations;

    public Checker(Population population, Payloads payloads, Share share, Violations violations) {
        this.population = population;
        this.payloads = payloads;
        this.streams = new Streams(population, share);
        this.ledger = new Ledger(share);
        this.violations = violations;
    }

    public Streams streams() {
        return streams;
    }

    /** Notes an append that is about to be sent, and returns its ticket. Left at that, its outcome is unknown. */
    public int sending(int stream, int expected, long scheduledAt) {
        streams.use(stream);
        return ledger.add(stream, expected, scheduledAt);
    }

    public Event eventOf(int ticket) {
        return payloads.event(ledger.stream(ticket), ledger.serialOf(ticket));
    }

    public void acknowledged(int ticket, long position) {
        int stream = ledger.stream(ticket);
        ledger.flag(ticket, Ledger.ACKNOWLEDGED);
        if (position < streams.history(stream)) {
            fail(Check.ACKNOWLEDGED, stream, "came back shorter: an append was given position " + position);
        } else if (!ledger.place(ticket, position)) {
            failElsewhere(Check.ACKNOWLEDGED, ticket, "was acknowledged", position);
        }
        checkExpected(ticket, position);
        streams.reached(stream, position + 1);
    }

    /** The append lost its race. It expected an end that had been seen, so the true end can only lie further on. */
    public void conflicted(int ticket, long end) {
        int stream = ledger.stream(ticket);
        refused(ticket);
        if (ledger.expected(ticket) == ANY_POSITION || end <= ledger.expected(ticket)) {
            fail(
                    Check.READS,
                    stream,
                    "gave its end as " + end + " to a writer that expected " + ledger.expected(ticket));
        }
        streams.reached(stream, end);
    }

    /** A subscription was told that the stream ends here. */
    public void endShown(int stream, long end) {
        streams.reached(stream, end);
    }

    public void refused(int ticket) {
        ledger.flag(ticket, Ledger.REFUSED);
    }

    /** A read or a subscription showed this event where {@code position} was due. Returns its scheduled time. */
    public long shown(int stream, long position, StoredEvent event) {
        int row = examine(Check.READS, stream, position, event);
        if (row == Ledger.NOWHERE) {
            return UNTIMED;
        }
        if (!ledger.place(row, position)) {
            failElsewhere(Check.READS, row, "was shown", position);
        }
        return ledger.scheduledAt(row);
    }

    /**
     * A backward read gave this page, newest first.
     *
     * @param from the position asked for, or for a read of the tail the last one known when it began
     */
    public void page(int stream, long from, boolean tail, List<StoredEvent> events) {
        long first = events.isEmpty() ? -1 : events.getFirst().position();
        if (tail ? first < from : first != from) {
            fail(Check.READS, stream, "had position " + from + ", but a page back from there began at " + first);
        }
        long due = first;
        for (StoredEvent event : events) {
            shown(stream, due--, event);
        }
    }

    /** The reading back of the final log gave this event where {@code position} was due. */
    public void stored(int stream, long position, StoredEvent event) {
        int row = examine(Check.ACKNOWLEDGED, stream, position, event);
        if (row == Ledger.NOWHERE) {
            return;
        }
        if (!ledger.flag(row, Ledger.IN_FINAL_LOG)) {
            failElsewhere(Check.ACKNOWLEDGED, row, "is stored a second time", position);
            return;
        }
        if (!ledger.place(row, position)) {
            failElsewhere(
                    ledger.is(row, Ledger.ACKNOWLEDGED) ? Check.ACKNOWLEDGED : Check.READS, row, "is stored", position);
        }
        if (ledger.is(row, Ledger.REFUSED)) {
            fail(Check.REFUSED, stream, "holds a refused event at " + position);
        }
        checkExpected(row, position);
    }

    /** The final log of the stream ends here. */
    public void storedEnd(int stream, long end) {
        if (end < streams.end(stream)) {
            fail(Check.ACKNOWLEDGED, stream, "ends at " + end + ", but had reached " + streams.end(stream));
        }
    }

    /** Looks for events that the final log should hold and does not. Call it once every used stream is read back. */
    public void finish() {
        Set<Long> vacated = new HashSet<>();
        for (int row = 0; row < ledger.rows(); row++) {
            int stream = ledger.stream(row);
            boolean missing = ledger.position(row) != Ledger.NOWHERE && !ledger.is(row, Ledger.IN_FINAL_LOG);
            if (missing && !streams.isExcused(stream)) {
                boolean acknowledged = ledger.is(row, Ledger.ACKNOWLEDGED);
                fail(
                        acknowledged ? Check.ACKNOWLEDGED : Check.READS,
                        stream,
                        "lacks the event " + (acknowledged ? "acknowledged" : "shown") + " at " + ledger.position(row));
            }
            if (missing && ledger.is(row, Ledger.ACKNOWLEDGED)) {
                vacated.add(spot(row));
            }
        }
        // Of two winners the final log holds at most one, so only the spots of missing events need a second look.
        Set<Long> won = new HashSet<>();
        for (int row = 0; row < ledger.rows() && !vacated.isEmpty(); row++) {
            if (ledger.is(row, Ledger.ACKNOWLEDGED) && vacated.contains(spot(row)) && !won.add(spot(row))) {
                fail(Check.ONE_WINNER, ledger.stream(row), "acknowledged two appends at " + ledger.position(row));
            }
        }
    }

    public void fail(Check check, int stream, String what) {
        violations.add(check, population.name(stream) + " " + what);
    }

    /** Checks what the event says of itself, and returns its row if it is a sound event of this run. */
    private int examine(Check check, int stream, long position, StoredEvent stored) {
        long serial = stored.event().id().getLeastSignificantBits();
        boolean preloaded = position < streams.history(stream);
        int row = preloaded ? Ledger.NOWHERE : ledger.rowOf(stream, serial);
        if (stored.position() != position) {
            fail(Check.READS, stream, "gave position " + stored.position() + " where " + position + " was due");
        } else if (!payloads.isIntact(stream, stored.event())) {
            fail(check, stream, "has an altered event at " + position);
        } else if (preloaded ? serial != position : row == Ledger.NOWHERE) {
            fail(
                    check,
                    stream,
                    "has an event that does not belong at " + position + ": "
                            + stored.event().id());
        } else {
            streams.reached(stream, position + 1);
            return row;
        }
        return Ledger.NOWHERE;
    }

    private void checkExpected(int row, long position) {
        int expected = ledger.expected(row);
        if (expected != ANY_POSITION && expected != position) {
            fail(Check.ONE_WINNER, ledger.stream(row), "put at " + position + " an append that expected " + expected);
        }
    }

    private void failElsewhere(Check check, int row, String how, long position) {
        fail(check, ledger.stream(row), "had an event at " + ledger.position(row) + " that " + how + " at " + position);
    }

    private long spot(int row) {
        return (long) ledger.stream(row) << Integer.SIZE | Integer.toUnsignedLong(ledger.position(row));
    }
}
