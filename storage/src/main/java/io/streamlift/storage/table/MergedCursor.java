package io.streamlift.storage.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks several runs as one. Of entries with the same key, that of the run given first comes first. */
public final class MergedCursor {
    private static final class Input {
        final int index;
        final RunCursor cursor;
        Entry entry;
        /** Values that were read ahead, from the start of {@link #firstRead} on. */
        byte[] buffer = {};

        @Nullable
        Entry firstRead;

        int bytesRead;
        final BlockCache blocks = new BlockCache();

        Input(int index, RunCursor cursor, Entry entry) {
            this.index = index;
            this.cursor = cursor;
            this.entry = entry;
        }

        boolean isBefore(Input other) {
            int order = entry.compareKeys(other.entry);
            return order == 0 ? index < other.index : order < 0;
        }
    }

    private final int readAheadBytes;
    /** A binary heap. */
    private final Input[] inputs;

    private int size;
    private boolean intact;
    private @Nullable UnreadableException readFailure;

    /** Starts at a name, or at the next that there is. */
    public MergedCursor(List<SortedRun> runs, byte[] from, boolean flaggedOnly, int readAheadBytes) {
        this.readAheadBytes = readAheadBytes;
        inputs = new Input[runs.size()];
        for (int i = 0; i < runs.size(); i++) {
            RunCursor cursor = RunCursor.scanning(runs.get(i), from, flaggedOnly);
            Entry first = cursor.entry();
            if (first != null) {
                inputs[size++] = new Input(i, cursor, first);
            }
        }
        for (int i = size / 2 - 1; i >= 0; i--) {
            siftDown(i);
        }
    }

    /** Null at the end. */
    public @Nullable Entry entry() {
        return size == 0 ? null : inputs[0].entry;
    }

    /** Which of the runs the entry is from. */
    public int run() {
        return inputs[0].index;
    }

    public @Nullable Entry next() {
        return moveTo(inputs[0].cursor.next());
    }

    /** Whether the entry is the first of its table, and all of that comes before the next entry of any other run. */
    public boolean isBeforeWholeTable() {
        TableInfo table = inputs[0].entry.table.info();
        for (int other = 1; other < Math.min(size, 3); other++) {
            Entry next = inputs[other].entry;
            if (!table.endsBefore(next.name(), next.kind, next.end)) {
                return false;
            }
        }
        return inputs[0].cursor.isAtStartOfTable();
    }

    /** Hands the writer the whole of such a table, and moves past it. */
    public void passTableTo(RunWriter out) {
        out.adopt(inputs[0].entry.table);
        moveTo(inputs[0].cursor.nextTable());
    }

    private @Nullable Entry moveTo(@Nullable Entry next) {
        if (next == null) {
            inputs[0] = inputs[--size];
        } else {
            inputs[0].entry = next;
        }
        siftDown(0);
        return entry();
    }

    /**
     * Fetches the entry's extent, and returns where it lies in {@link #buffer}. If that fails it is read again, alone, and
     * {@link #isIntact} and {@link #readFailure} say how that ended.
     */
    public int fetch() {
        Input input = inputs[0];
        int at = 0;
        readFailure = null;
        try {
            at = readAhead();
            intact = input.entry.isIntact(input.buffer, at);
        } catch (UnreadableException e) {
            input.firstRead = null;
            intact = false;
        }
        try {
            byte[] again = intact ? null : input.entry.extent();
            if (again != null) {
                System.arraycopy(again, 0, input.buffer, at, again.length);
                intact = true;
            }
        } catch (UnreadableException e) {
            readFailure = e;
        }
        return at;
    }

    /** Why the value that was fetched last could not be read at all, or null if it was read. */
    public @Nullable UnreadableException readFailure() {
        return readFailure;
    }

    /** Whether the value that was fetched last has passed its checksum. */
    public boolean isIntact() {
        return intact;
    }

    private int readAhead() {
        Input input = inputs[0];
        Entry entry = input.entry;
        Entry first = input.firstRead;
        if (first != null
                && first.table == entry.table
                && entry.offset() + entry.extentBytes() <= first.offset() + input.bytesRead) {
            return entry.offset() - first.offset();
        }
        input.bytesRead =
                Math.max(entry.extentBytes(), Math.min(readAheadBytes, entry.table.valueBytes() - entry.offset()));
        if (input.buffer.length < input.bytesRead
                || input.buffer.length > Math.max(input.bytesRead, 4 * readAheadBytes)) {
            input.buffer = new byte[input.bytesRead];
        }
        entry.table.read(entry.offset(), input.buffer, input.bytesRead);
        input.firstRead = entry;
        return 0;
    }

    /** Writes the entry, whose extent was fetched to that place. Returns false, having written nothing, if that is a malformed block. */
    public boolean copyTo(RunWriter out, byte[] name, int at) {
        return out.copy(name, inputs[0].entry, inputs[0].buffer, at, inputs[0].blocks);
    }

    public byte[] buffer() {
        return inputs[0].buffer;
    }

    private void siftDown(int start) {
        Input sinking = inputs[start];
        int at = start;
        for (int child = 2 * at + 1; child < size; at = child, child = 2 * at + 1) {
            if (child + 1 < size && inputs[child + 1].isBefore(inputs[child])) {
                child++;
            }
            if (!inputs[child].isBefore(sinking)) {
                break;
            }
            inputs[at] = inputs[child];
        }
        inputs[at] = sinking;
    }
}
