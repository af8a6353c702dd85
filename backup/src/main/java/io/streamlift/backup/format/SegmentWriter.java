package io.streamlift.backup.format;

import com.github.luben.zstd.Zstd;
import io.streamlift.backup.store.BackupStore;
import io.streamlift.backup.store.DataWriter;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The data file and the index of one segment, for many threads at once. A checkpoint of the index is written now and then, so that a backup which
 * is killed leaves most of its work to the next one.
 */
public final class SegmentWriter {
    private static final int COMPRESSION_LEVEL = 1;

    private final Generation generation;
    private final int number;
    private final DataWriter data;
    private final BackupStore store;
    private final long intervalNanos;
    private final Map<StreamName, Supplier<SavedStream>> streams = new ConcurrentSkipListMap<>();
    private final ReentrantLock checkpointing = new ReentrantLock();
    private volatile boolean hasCheckpoint;
    private volatile long checkpointNanos = System.nanoTime();

    /** Linux reports a failed write-back only once, so a later flush that succeeds shows nothing. */
    private volatile @Nullable IOException failure;

    SegmentWriter(Generation generation, int number, DataWriter data) {
        store = generation.directory().store();
        intervalNanos = store.checkpointInterval().toNanos();
        this.generation = generation;
        this.number = number;
        this.data = data;
    }

    /** Adds a stream to the index. The supplier says how much of it has been saved so far, and is asked on any thread. */
    public void add(StreamName name, Supplier<SavedStream> saved) {
        streams.put(name, saved);
    }

    public Extent write(long firstPosition, EventBlock events) {
        byte[] frame = Zstd.compress(events.bytes(), COMPRESSION_LEVEL);
        long offset;
        try {
            offset = data.append(frame);
            checkpointIfDue();
        } catch (IOException e) {
            failure = e;
            throw BackupException.of(store.locate(generation.dataFile(number)), e);
        }
        return new Extent(
                firstPosition,
                events.count(),
                Extent.hashOf(events, events.count() - 1),
                events.sizeBytes(),
                generation.number(),
                number,
                offset,
                frame.length,
                CheckedFile.checksum(frame, frame.length));
    }

    /** Whether the extent lies in this generation. */
    public boolean holds(Extent extent) {
        return extent.generation() == generation.number();
    }

    /** Copies an earlier generation's extent into this one, without the events below a position. Throws {@link BackupException} if it is damaged. */
    public Extent copy(Extent extent, long firstKept) {
        int gone = (int) Math.max(0, firstKept - extent.firstPosition());
        return write(extent.firstPosition() + gone, generation.read(extent).slice(gone, extent.count()));
    }

    int streamCount() {
        return streams.size();
    }

    /** Returns the index's checksum. It has another name than the checkpoint, since a late write of that could take its place. */
    int finish() throws IOException {
        int checksum = writeIndex(generation.indexFile(number));
        if (hasCheckpoint) {
            store.delete(generation.checkpointFile(number));
        }
        return checksum;
    }

    /** The entries are taken before the data is flushed, so that it names nothing that a crash could lose. */
    private int writeIndex(String key) throws IOException {
        List<SavedStream> entries = streams.values().stream().map(Supplier::get).toList();
        if (failure != null) {
            throw failure;
        }
        try {
            data.flush();
        } catch (IOException e) {
            failure = e;
            throw e;
        }
        return CheckedFile.write(store, key, out -> SavedStream.writeAll(entries, out));
    }

    private void checkpointIfDue() throws IOException {
        if (System.nanoTime() - checkpointNanos > intervalNanos && checkpointing.tryLock()) {
            try {
                writeIndex(generation.checkpointFile(number));
                hasCheckpoint = true;
                checkpointNanos = System.nanoTime();
            } finally {
                checkpointing.unlock();
            }
        }
    }
}
