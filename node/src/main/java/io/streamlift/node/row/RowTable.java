package io.streamlift.node.row;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.node.log.Births;
import io.streamlift.node.log.Group;
import io.streamlift.node.log.Growth;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's rows. A row is a number, and stands for a replica's encoded state, the events and marks that have been added
 * since, and a few {@link Column}s by which more can be added without decoding anything.
 *
 * <pre>
 *   a state's record:      size, row (or -1 once freed), length of the name, name, state
 *   an addition's record:  address of the one before, size of the events (or minus that of a mark), events or mark
 * </pre>
 */
public final class RowTable {
    public static final int NONE = -1;

    private static final int STATE = 0;
    private static final int LAST_ADDITION = 1;
    private static final int ADDED_EVENT_BYTES = 2;
    private static final int GROUP = 3;
    private static final int FIRST_COLUMN = 4;
    private static final int WIDTH = FIRST_COLUMN + Column.values().length;

    private static final int STATE_ROW = Integer.BYTES;
    private static final int NAME_LENGTH = STATE_ROW + Integer.BYTES;
    private static final int NAME = NAME_LENGTH + 1;
    private static final int ADDITION_HEADER_BYTES = Long.BYTES + Integer.BYTES;

    /** Its cells, its reference, and up to four slots of the index. */
    private static final int ROW_BYTES = (WIDTH + 5) * Long.BYTES;

    private static final int GROUP_BYTES = 400;

    /** ZGC takes a larger array from a page of another size, and a loop can wait tens of milliseconds for one. */
    private static final int MAX_SEGMENT_BYTES = 128 << 10;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int USUAL_ADDITION_BYTES = 5 * CACHE_LINE_BYTES;

    private final Cells cells = new Cells(WIDTH);
    private final RowIndex index = new RowIndex();
    private final Groups groups = new Groups();
    private final Arena states;
    private final Arena additions;
    private final int segmentBytes;

    /** Kept only so that the compiler cannot leave the reading out. */
    int touched;

    /** {@code limitBytes} is about the most that it will be given to hold. */
    public RowTable(long limitBytes) {
        segmentBytes = Math.clamp(limitBytes / 256, 1 << 10, MAX_SEGMENT_BYTES);
        states = new Arena(segmentBytes);
        additions = new Arena(segmentBytes);
    }

    /** The stream's row, or {@link #NONE}. */
    public int find(StreamName stream) {
        int hash = stream.keyedHash();
        for (int slot = index.seek(hash, hash); slot >= 0; slot = index.seek(hash, slot + 1)) {
            if (isNamed(index.rowAt(slot), stream.utf8())) {
                return index.rowAt(slot);
            }
        }
        return NONE;
    }

    /** Adds a row for a stream that has none. Its columns are yet to be set. */
    public int add(StreamName stream, Group group, WireWriter state, @Nullable RowRole role) {
        int row = cells.add();
        putState(row, stream, state.array(), state.size());
        cells.set(row, LAST_ADDITION, Arena.NOWHERE);
        cells.set(row, ADDED_EVENT_BYTES, 0);
        cells.set(row, GROUP, groups.join(group));
        cells.setRole(row, role);
        index.add(stream.keyedHash(), row);
        return row;
    }

    public void addEvents(int row, EventBlock events) {
        addToChain(row, events.sizeBytes(), events.bytes());
        cells.set(row, ADDED_EVENT_BYTES, cells.get(row, ADDED_EVENT_BYTES) + events.sizeBytes());
    }

    public void addMark(int row, Births.Mark mark) {
        WireWriter out = new WireWriter();
        mark.write(out);
        addToChain(row, -out.size(), out.array());
    }

    /** The state that the row was last given, without what has been added since. */
    public ReplicaState decodeState(int row, StreamName stream) {
        long address = cells.get(row, STATE);
        byte[] bytes = states.bytesOf(address);
        int at = Arena.offsetOf(address);
        int start = NAME + stream.utf8().length;
        return ReplicaState.read(stream, new WireReader(bytes, at + start, Bytes.getInt(bytes, at) - start));
    }

    /** Takes away what has been added to the row. The caller must then replace its state, or remove it. */
    public Growth takeGrowth(int row) {
        byte[] events = new byte[(int) cells.get(row, ADDED_EVENT_BYTES)];
        List<Births.Mark> marks = new ArrayList<>(0);
        int filledFrom = events.length;
        for (long address = cells.get(row, LAST_ADDITION); address != Arena.NOWHERE; ) {
            byte[] bytes = additions.bytesOf(address);
            int at = Arena.offsetOf(address);
            int signedSize = Bytes.getInt(bytes, at + Long.BYTES);
            if (signedSize < 0) {
                marks.add(Births.Mark.read(new WireReader(bytes, at + ADDITION_HEADER_BYTES, -signedSize)));
            } else {
                filledFrom -= signedSize;
                System.arraycopy(bytes, at + ADDITION_HEADER_BYTES, events, filledFrom, signedSize);
            }
            additions.free(address, ADDITION_HEADER_BYTES + Math.abs(signedSize));
            address = Bytes.getLong(bytes, at);
        }
        cells.set(row, LAST_ADDITION, Arena.NOWHERE);
        cells.set(row, ADDED_EVENT_BYTES, 0);
        return new Growth(
                marks.reversed(),
                EventBlock.decode(events),
                get(row, Column.COMMITTED),
                get(row, Column.IN_SYNC) != 0,
                get(row, Column.VERSION));
    }

    /** Gives the row a state that has all that was {@linkplain #takeGrowth taken} from it. */
    public void replaceState(int row, StreamName stream, byte[] state) {
        freeState(cells.get(row, STATE));
        putState(row, stream, state, state.length);
    }

    /** Removes the stream's row, which must have nothing added. */
    public void remove(int row, StreamName stream) {
        check(cells.get(row, LAST_ADDITION) == Arena.NOWHERE, "a row's events are never dropped", stream, row);
        freeState(cells.get(row, STATE));
        groups.leave((int) cells.get(row, GROUP));
        index.remove(stream.keyedHash(), row);
        cells.remove(row);
    }

    public long get(int row, Column column) {
        return cells.get(row, FIRST_COLUMN + column.ordinal());
    }

    public void set(int row, Column column, long value) {
        cells.set(row, FIRST_COLUMN + column.ordinal(), value);
    }

    public void add(int row, Column column, long amount) {
        set(row, column, get(row, column) + amount);
    }

    public Group group(int row) {
        return groups.get((int) cells.get(row, GROUP));
    }

    public @Nullable RowRole role(int row) {
        return cells.role(row);
    }

    public void setRole(int row, @Nullable RowRole role) {
        cells.setRole(row, role);
    }

    public StreamName stream(int row) {
        long address = cells.get(row, STATE);
        byte[] bytes = states.bytesOf(address);
        int at = Arena.offsetOf(address);
        return StreamName.decode(Arrays.copyOfRange(bytes, at + NAME, at + NAME + (bytes[at + NAME_LENGTH] & 0xff)));
    }

    /** The first row with that number or a higher one, or {@link #NONE}. */
    public int next(int from) {
        return cells.next(from);
    }

    public int size() {
        return index.size();
    }

    /** What the rows take, without their ids and additions, and with the waste that {@link #compact} allows. */
    public long sizeBytes() {
        return (long) ROW_BYTES * size() + (long) GROUP_BYTES * groups.size() + states.liveBytes() * 3 / 2;
    }

    /** The memory that additions have left unusable. It comes back as the oldest rows are taken. */
    public long wastedAdditionBytes() {
        return additions.wastedBytes();
    }

    /** Empties one segment of states if they waste too much, and says whether it did. */
    public boolean compact() {
        if (states.wastedBytes() <= states.liveBytes() / 2 + 2L * segmentBytes) {
            return false;
        }
        long address = states.wastefulSegment();
        byte[] bytes = states.bytesOf(address);
        for (int left = states.liveBytesAround(address); left > 0; ) {
            int at = Arena.offsetOf(address);
            int size = Bytes.getInt(bytes, at);
            int row = Bytes.getInt(bytes, at + STATE_ROW);
            if (row != NONE) {
                long moved = states.allocate(size);
                System.arraycopy(bytes, at, states.bytesOf(moved), Arena.offsetOf(moved), size);
                cells.set(row, STATE, moved);
                freeState(address);
                left -= size;
            }
            address += size;
        }
        return true;
    }

    /** Lets go of a little spare memory. */
    public void shrink() {
        states.shrink();
        additions.shrink();
    }

    /** For prefetching: reads where a search for the stream would begin. */
    public int touchIndex(StreamName stream) {
        return index.rowAt(index.home(stream.keyedHash()));
    }

    /** For prefetching: nearly always the same as {@link #find}, and found without reading any row. */
    public int guess(StreamName stream) {
        int slot = index.seek(stream.keyedHash(), stream.keyedHash());
        return slot < 0 ? NONE : index.rowAt(slot);
    }

    /** For prefetching: reads the row's cells. */
    public long touchCells(int row) {
        return cells.get(row, 0) + cells.get(row, WIDTH / 2) + cells.get(row, WIDTH - 1) + (role(row) == null ? 0 : 1);
    }

    /** For prefetching: reads the row's name. */
    public int touchName(int row) {
        long address = cells.get(row, STATE);
        return states.bytesOf(address)[Arena.offsetOf(address) + NAME];
    }

    /** For prefetching: reads the row's state, and gives the address of its latest addition or a negative number. */
    public long touchState(int row) {
        long address = cells.get(row, STATE);
        touch(
                states.bytesOf(address),
                Arena.offsetOf(address),
                Bytes.getInt(states.bytesOf(address), Arena.offsetOf(address)));
        return cells.get(row, LAST_ADDITION);
    }

    /** For prefetching: reads the start of an addition, and gives the address of the one before in the same way. */
    public long touchAddition(long address) {
        byte[] bytes = additions.bytesOf(address);
        touch(bytes, Arena.offsetOf(address), USUAL_ADDITION_BYTES);
        return Bytes.getLong(bytes, Arena.offsetOf(address));
    }

    private void touch(byte[] bytes, int from, int size) {
        int end = Math.min(bytes.length, from + size);
        for (int at = from; at < end; at += CACHE_LINE_BYTES) {
            touched += bytes[at];
        }
    }

    private boolean isNamed(int row, byte[] name) {
        long address = cells.get(row, STATE);
        byte[] bytes = states.bytesOf(address);
        int at = Arena.offsetOf(address);
        return Arrays.equals(bytes, at + NAME, at + NAME + (bytes[at + NAME_LENGTH] & 0xff), name, 0, name.length);
    }

    private void addToChain(int row, int signedSize, byte[] content) {
        long address = additions.allocate(ADDITION_HEADER_BYTES + Math.abs(signedSize));
        byte[] bytes = additions.bytesOf(address);
        int at = Arena.offsetOf(address);
        Bytes.putLong(bytes, at, cells.get(row, LAST_ADDITION));
        Bytes.putInt(bytes, at + Long.BYTES, signedSize);
        System.arraycopy(content, 0, bytes, at + ADDITION_HEADER_BYTES, Math.abs(signedSize));
        cells.set(row, LAST_ADDITION, address);
    }

    private void putState(int row, StreamName stream, byte[] state, int stateBytes) {
        byte[] name = stream.utf8();
        int size = NAME + name.length + stateBytes;
        long address = states.allocate(size);
        byte[] bytes = states.bytesOf(address);
        int at = Arena.offsetOf(address);
        Bytes.putInt(bytes, at, size);
        Bytes.putInt(bytes, at + STATE_ROW, row);
        bytes[at + NAME_LENGTH] = (byte) name.length;
        System.arraycopy(name, 0, bytes, at + NAME, name.length);
        System.arraycopy(state, 0, bytes, at + NAME + name.length, stateBytes);
        cells.set(row, STATE, address);
    }

    private void freeState(long address) {
        byte[] bytes = states.bytesOf(address);
        int at = Arena.offsetOf(address);
        Bytes.putInt(bytes, at + STATE_ROW, NONE);
        states.free(address, Bytes.getInt(bytes, at));
    }
}
