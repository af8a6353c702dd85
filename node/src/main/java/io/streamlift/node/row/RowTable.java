package io.streamlift.node.row;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.node.log.Births;
import io.streamlift.node.log.Group;
import io.streamlift.node.log.Growth;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.StateSplicer;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Seal;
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
 * </pre>
 */
public final class RowTable {
    public static final int NONE = -1;

    private static final int STATE = Additions.CELLS;
    private static final int GROUP = STATE + 1;
    private static final int FIRST_COLUMN = GROUP + 1;
    private static final int WIDTH = FIRST_COLUMN + Column.values().length;

    private static final int STATE_ROW = Integer.BYTES;
    private static final int NAME_LENGTH = STATE_ROW + Integer.BYTES;
    private static final int NAME = NAME_LENGTH + 1;

    /** Its cells, its reference, and up to four slots of the index. */
    private static final int ROW_BYTES = (WIDTH + 5) * Long.BYTES;

    private static final int GROUP_BYTES = 400;

    /** ZGC takes a larger array from a page of another size, and a loop can wait tens of milliseconds for one. */
    private static final int MAX_SEGMENT_BYTES = 128 << 10;

    /** The index is in parts, by the high bits of the hash. Growing a whole one would hold up the loop for 10 ms. */
    private static final int INDEX_PART_BITS = 8;

    private final Cells cells = new Cells(WIDTH);

    /** How far each row has been announced to the present feed, if its state has that. A cluster with no feed pays nothing for it. */
    public final OptionalColumn announced = new OptionalColumn();

    private final RowIndex[] indexParts = new RowIndex[1 << INDEX_PART_BITS];
    private final Groups groups = new Groups();
    private final Arena states;
    private final Additions additions;
    private final int segmentBytes;

    /** {@code limitBytes} is about the most that it will be given to hold. */
    public RowTable(long limitBytes) {
        segmentBytes = Math.clamp(limitBytes / 256, 1 << 10, MAX_SEGMENT_BYTES);
        states = new Arena(segmentBytes);
        additions = new Additions(cells, segmentBytes);
        Arrays.setAll(indexParts, _ -> new RowIndex());
    }

    /** The stream's row, or {@link #NONE}. */
    public int find(StreamName stream) {
        int hash = stream.keyedHash();
        RowIndex index = indexOf(stream);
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
        additions.begin(row);
        cells.set(row, GROUP, groups.join(group));
        cells.setRole(row, role);
        indexOf(stream).add(stream.keyedHash(), row);
        return row;
    }

    public void addEvents(int row, EventBlock events) {
        additions.addEvents(row, events);
    }

    public void addMark(int row, Births.Mark mark) {
        additions.addMark(row, mark);
    }

    /** The state that the row was last given, without what has been added since. */
    public ReplicaState decodeState(int row, StreamName stream) {
        return ReplicaState.read(stream, stateOf(row));
    }

    /** The same, encoded. */
    public byte[] copyState(int row) {
        WireReader state = stateOf(row);
        return Arrays.copyOfRange(
                states.bytesOf(cells.get(row, STATE)), state.position(), state.position() + state.remaining());
    }

    /** The seal of that state with the growth, unless it must be decoded for that. */
    public @Nullable Seal splice(int row, StreamName stream, Growth growth, StateSplicer splicer) {
        return announced.get(row) == OptionalColumn.OUTDATED
                ? null
                : splicer.seal(stream, group(row), states.bytesOf(cells.get(row, STATE)), stateOf(row), growth);
    }

    /** Takes away what has been added to the row. The caller must then replace its state, or remove it. */
    public Growth takeGrowth(int row) {
        List<Births.Mark> marks = new ArrayList<>(0);
        EventBlock events = additions.take(row, marks);
        return new Growth(
                marks.isEmpty() ? List.of() : marks.reversed(),
                events,
                get(row, Column.COMMITTED),
                get(row, Column.IN_SYNC) != 0,
                get(row, Column.VERSION),
                announced.get(row) < 0 ? Growth.NOT_ANNOUNCED : announced.get(row));
    }

    /** Gives the row a state that has all that was {@linkplain #takeGrowth taken} from it. */
    public void replaceState(int row, StreamName stream, byte[] state) {
        freeState(cells.get(row, STATE));
        putState(row, stream, state, state.length);
    }

    /** Removes the stream's row, which must have nothing added. */
    public void remove(int row, StreamName stream) {
        check(additions.latest(row) == Arena.NOWHERE, "a row's events are never dropped", stream, row);
        freeState(cells.get(row, STATE));
        groups.leave((int) cells.get(row, GROUP));
        indexOf(stream).remove(stream.keyedHash(), row);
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
        return cells.size();
    }

    /** What the rows take, without their ids and additions, and with the waste that {@link #compact} allows. */
    public long sizeBytes() {
        return (long) ROW_BYTES * size()
                + (long) GROUP_BYTES * groups.size()
                + states.liveBytes() * 3 / 2
                + announced.sizeBytes();
    }

    /** The memory that additions have left unusable. It comes back as the oldest rows are taken. */
    public long wastedAdditionBytes() {
        return additions.wastedBytes();
    }

    /** Empties one segment of states if they waste too much, and says whether it did. */
    public boolean compact() {
        if (states.freedBytes() <= states.liveBytes() / 2 + 2L * segmentBytes) {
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
        RowIndex index = indexOf(stream);
        return index.rowAt(index.home(stream.keyedHash()));
    }

    /** For prefetching: nearly always the same as {@link #find}, and found without reading any row. */
    public int guess(StreamName stream) {
        RowIndex index = indexOf(stream);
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

    /** For prefetching: reads where the row's next events would go, if it has room set aside for them. */
    public int touchRoom(int row) {
        return additions.touchRoom(row);
    }

    /** For prefetching: reads the row's state, and gives the address of its latest addition or a negative number. */
    public long touchState(int row) {
        long address = cells.get(row, STATE);
        states.touch(address, Bytes.getInt(states.bytesOf(address), Arena.offsetOf(address)));
        return additions.latest(row);
    }

    /** For prefetching: reads the start of an addition, and gives the address of the one before in the same way. */
    public long touchAddition(long address) {
        return additions.touch(address);
    }

    private RowIndex indexOf(StreamName stream) {
        return indexParts[stream.keyedHash() >>> (Integer.SIZE - INDEX_PART_BITS)];
    }

    private boolean isNamed(int row, byte[] name) {
        long address = cells.get(row, STATE);
        byte[] bytes = states.bytesOf(address);
        int at = Arena.offsetOf(address);
        return Arrays.equals(bytes, at + NAME, at + NAME + (bytes[at + NAME_LENGTH] & 0xff), name, 0, name.length);
    }

    private WireReader stateOf(int row) {
        long address = cells.get(row, STATE);
        byte[] bytes = states.bytesOf(address);
        int at = Arena.offsetOf(address);
        int start = NAME + (bytes[at + NAME_LENGTH] & 0xff);
        return new WireReader(bytes, at + start, Bytes.getInt(bytes, at) - start);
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
