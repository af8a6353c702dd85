package io.streamlift.workload.check;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.workload.format.Share;
import java.util.concurrent.atomic.AtomicInteger;

/** One row for each append of the run. An event's serial holds its row, so finding it again needs no map. */
final class Ledger {
    static final int NOWHERE = -1;

    static final int ACKNOWLEDGED = 1;
    static final int REFUSED = 2;
    static final int IN_FINAL_LOG = 4;

    private static final int STREAM = 0;
    private static final int EXPECTED = 1;
    private static final int POSITION_PLUS_ONE = 2;
    private static final int FLAGS = 3;
    private static final int TIME_HIGH = 4;
    private static final int TIME_LOW = 5;

    private final IntTable table = new IntTable(6);
    private final AtomicInteger rows = new AtomicInteger();
    private final long firstSerial;

    Ledger(Share share) {
        this.firstSerial = Long.MIN_VALUE | (long) share.index() << Integer.SIZE;
    }

    int add(int stream, int expected, long scheduledAt) {
        int row = rows.getAndIncrement();
        check(row >= 0, "a runner can keep track of 2^31 appends");
        table.set(row, STREAM, stream);
        table.set(row, EXPECTED, expected);
        table.set(row, TIME_HIGH, (int) (scheduledAt >>> Integer.SIZE));
        table.set(row, TIME_LOW, (int) scheduledAt);
        return row;
    }

    int rows() {
        return rows.get();
    }

    long serialOf(int row) {
        return firstSerial + row;
    }

    /** The row of an event that was sent to this stream, or {@link #NOWHERE}. */
    int rowOf(int stream, long serial) {
        long row = serial - firstSerial;
        return row >= 0 && row < rows() && stream((int) row) == stream ? (int) row : NOWHERE;
    }

    int stream(int row) {
        return table.get(row, STREAM);
    }

    int expected(int row) {
        return table.get(row, EXPECTED);
    }

    long scheduledAt(int row) {
        return (long) table.get(row, TIME_HIGH) << Integer.SIZE | Integer.toUnsignedLong(table.get(row, TIME_LOW));
    }

    /** Where the first answer to mention the event put it, or {@link #NOWHERE}. */
    int position(int row) {
        return table.get(row, POSITION_PLUS_ONE) - 1;
    }

    /** Notes where an answer put the event, and returns whether every earlier answer agrees. */
    boolean place(int row, long position) {
        int earlier = table.setOnce(row, POSITION_PLUS_ONE, (int) position + 1);
        return earlier == 0 || earlier == position + 1;
    }

    /** Sets a flag, and returns whether it was clear. */
    boolean flag(int row, int flag) {
        return (table.flag(row, FLAGS, flag) & flag) == 0;
    }

    boolean is(int row, int flag) {
        return (table.get(row, FLAGS) & flag) != 0;
    }
}
