package io.streamlift.node.row;

import io.streamlift.node.log.Births;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * The events and marks that have been added to rows since their states were written. Each row has a chain of records, the
 * latest first. Every link costs a cache miss, so a row that has had many events gets records with room for more.
 *
 * <pre>
 *   a record:  address of the one before, capacity, size of the events (or minus that of a mark), events or mark
 * </pre>
 */
final class Additions {
    /** It uses this many of each row's cells, from the first on. */
    static final int CELLS = 3;

    private static final int LATEST = 0;
    private static final int EVENT_BYTES = 1;

    /** Of the latest record, the size in the high half and the spare room in the low. Adding to it thus reads nothing of it. */
    private static final int FILL = 2;

    private static final int CAPACITY = Long.BYTES;
    private static final int SIZE = CAPACITY + Integer.BYTES;
    private static final int HEADER_BYTES = SIZE + Integer.BYTES;

    private static final int SPARE_FROM_BYTES = 1 << 10;
    private static final int USUAL_RECORD_BYTES = 320;

    private final Cells cells;
    private final Arena arena;
    private final int maxSpareBytes;
    private long spareBytes;

    Additions(Cells cells, int segmentBytes) {
        this.cells = cells;
        arena = new Arena(segmentBytes);
        maxSpareBytes = segmentBytes / 16;
    }

    /** For a new row. */
    void begin(int row) {
        cells.set(row, LATEST, Arena.NOWHERE);
        cells.set(row, EVENT_BYTES, 0);
        cells.set(row, FILL, 0);
    }

    void addEvents(int row, EventBlock events) {
        int size = events.sizeBytes();
        long before = cells.get(row, EVENT_BYTES);
        cells.set(row, EVENT_BYTES, before + size);
        if ((int) cells.get(row, FILL) < size) {
            int spare = before < SPARE_FROM_BYTES ? 0 : (int) Math.min(before / 2, maxSpareBytes);
            link(row, size + spare - spare % size);
        }
        long fill = cells.get(row, FILL);
        int used = (int) (fill >>> Integer.SIZE);
        put(row, events.bytes(), size, used, used + size);
        cells.set(row, FILL, (long) (used + size) << Integer.SIZE | ((int) fill - size));
    }

    void addMark(int row, Births.Mark mark) {
        WireWriter out = new WireWriter();
        mark.write(out);
        link(row, out.size());
        put(row, out.array(), out.size(), 0, -out.size());
        cells.set(row, FILL, 0);
    }

    /** Takes all away. It returns the events, and adds the marks to the list, the latest first. */
    EventBlock take(int row, List<Births.Mark> marks) {
        byte[] events = new byte[(int) cells.get(row, EVENT_BYTES)];
        int filledFrom = events.length;
        for (long address = latest(row); address != Arena.NOWHERE; ) {
            byte[] bytes = arena.bytesOf(address);
            int at = Arena.offsetOf(address);
            int capacity = Bytes.getInt(bytes, at + CAPACITY);
            int signedSize = Bytes.getInt(bytes, at + SIZE);
            if (signedSize < 0) {
                marks.add(Births.Mark.read(new WireReader(bytes, at + HEADER_BYTES, -signedSize)));
            } else {
                filledFrom -= signedSize;
                System.arraycopy(bytes, at + HEADER_BYTES, events, filledFrom, signedSize);
            }
            spareBytes -= capacity - Math.abs(signedSize);
            arena.free(address, HEADER_BYTES + capacity);
            address = Bytes.getLong(bytes, at);
        }
        begin(row);
        return EventBlock.decode(events);
    }

    /** The memory that holds nothing, and comes back as the oldest rows are taken. */
    long wastedBytes() {
        return arena.wastedBytes() + spareBytes;
    }

    void shrink() {
        arena.shrink();
    }

    /** The address of the row's latest record, or {@link Arena#NOWHERE}. */
    long latest(int row) {
        return cells.get(row, LATEST);
    }

    /** For prefetching: reads the start of a record, and gives the address of the one before. */
    long touch(long address) {
        arena.touch(address, USUAL_RECORD_BYTES);
        return Bytes.getLong(arena.bytesOf(address), Arena.offsetOf(address));
    }

    /** For prefetching: reads what adding events to the row's latest record would write, if that has room. */
    int touchRoom(int row) {
        long fill = cells.get(row, FILL);
        if ((int) fill == 0) {
            return 0;
        }
        byte[] bytes = arena.bytesOf(latest(row));
        int at = Arena.offsetOf(latest(row));
        return bytes[at + SIZE] + bytes[at + HEADER_BYTES + (int) (fill >>> Integer.SIZE)];
    }

    private void link(int row, int capacity) {
        long address = arena.allocate(HEADER_BYTES + capacity);
        byte[] bytes = arena.bytesOf(address);
        Bytes.putLong(bytes, Arena.offsetOf(address), latest(row));
        Bytes.putInt(bytes, Arena.offsetOf(address) + CAPACITY, capacity);
        cells.set(row, LATEST, address);
        cells.set(row, FILL, capacity);
        spareBytes += capacity;
    }

    private void put(int row, byte[] content, int length, int offset, int signedSize) {
        long address = latest(row);
        byte[] bytes = arena.bytesOf(address);
        Bytes.putInt(bytes, Arena.offsetOf(address) + SIZE, signedSize);
        System.arraycopy(content, 0, bytes, Arena.offsetOf(address) + HEADER_BYTES + offset, length);
        spareBytes -= length;
    }
}
