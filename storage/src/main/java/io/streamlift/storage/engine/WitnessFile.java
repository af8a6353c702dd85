package io.streamlift.storage.engine;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far other nodes' journals have come, as they told this one. Any thread may use it.
 *
 * <p>The file has two halves, each a CRC, a length and the whole table. They are overwritten in turn, so a save costs one flush
 * and a torn one leaves the other. Each half has the table a second time from its middle on, since a flipped bit in the later half
 * would otherwise pass for a torn save. Entries only rise, so the table is the highest that any sound copy has.
 *
 * <p>Every directory that has booted has at least one entry. An empty table therefore shows that the file has been lost.
 */
public final class WitnessFile {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
    private static final String NAME = "witnessed";
    private static final int PAGE_BYTES = 4096;
    private static final int COPIES = 4;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** A disk that hangs must not fill the heap. Whoever gets no answer asks again, and elsewhere. */
    private static final int MAX_WAITING = 4096;

    private final Folder folder;
    private final Executor worker;

    // Guarded by this, which is never held during a save.
    private final Map<Integer, DiskWatermark> latest = new TreeMap<>();
    private Map<Integer, DiskWatermark> durable = Map.of();
    private List<Runnable> waiting = new ArrayList<>();
    private boolean saving;

    // Owned by the one save that is under way.
    private @Nullable OpenFile file;
    private int halfBytes;
    private int nextHalf;

    WitnessFile(Folder folder, Executor worker) {
        this.folder = folder;
        this.worker = worker;
        // One wrong read does not show that anything is lost, and the next save would make it so.
        for (int reading = 0; reading < 2 && folder.list().contains(NAME); reading++) {
            try {
                byte[] bytes = folder.read(NAME, Integer.MAX_VALUE);
                for (int copy = 0; copy < COPIES; copy++) {
                    load(bytes, copy * (bytes.length / COPIES));
                }
            } catch (UncheckedIOException e) {
                LOG.warn("What this node had witnessed of others cannot be read: {}", e.toString());
            }
        }
    }

    /** Reads the file of a directory on which no node runs. */
    public static List<DiskWatermark> readFrom(Folder folder) {
        return new WitnessFile(folder, Runnable::run).all();
    }

    synchronized List<DiskWatermark> all() {
        return List.copyOf(latest.values());
    }

    /** Writes the file if there is none, with an entry for no node. To be called before the first {@link #add}. */
    synchronized void createIfMissing() {
        if (latest.isEmpty()) {
            raise(new DiskWatermark(NodeList.NOBODY, 0, 0));
            var _ = write(encode(latest));
        }
    }

    /** Runs the task, which must not block, once the statement or a higher one is durable. On a full disk that may be never. */
    synchronized void add(DiskWatermark disk, Runnable done) {
        if (covers(durable.get(disk.node()), disk)) {
            done.run();
        } else if (waiting.size() < MAX_WAITING) {
            raise(disk);
            waiting.add(done);
            saveSoon();
        }
    }

    /** No save may be under way. */
    void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private void saveSoon() {
        if (!saving && !waiting.isEmpty()) {
            saving = true;
            worker.execute(this::save);
        }
    }

    private void save() {
        Map<Integer, DiskWatermark> table;
        List<Runnable> served;
        synchronized (this) {
            table = new TreeMap<>(latest);
            served = waiting;
            waiting = new ArrayList<>();
        }
        boolean saved = write(encode(table));
        synchronized (this) {
            durable = saved ? table : durable;
            saving = false;
            saveSoon();
        }
        if (saved) {
            served.forEach(Runnable::run);
        }
    }

    private boolean write(byte[] table) {
        if (file != null && table.length <= halfBytes / 2) {
            byte[] half = twice(table);
            file.write((long) nextHalf * halfBytes, half, half.length);
            file.flush();
            nextHalf = 1 - nextHalf;
            return true;
        }
        // Each process begins with a new file, since it cannot tell which half of the last one's is on the disk.
        close();
        halfBytes = Math.ceilDiv(2 * table.length, PAGE_BYTES) * PAGE_BYTES;
        try {
            folder.replace(NAME, Arrays.copyOf(twice(table), 2 * halfBytes));
            file = folder.open(NAME);
            nextHalf = 1;
            return true;
        } catch (UncheckedIOException e) {
            LOG.debug("There is no room to witness for other nodes", e);
            return false;
        }
    }

    private byte[] twice(byte[] table) {
        byte[] half = Arrays.copyOf(table, halfBytes / 2 + table.length);
        System.arraycopy(table, 0, half, halfBytes / 2, table.length);
        return half;
    }

    private static byte[] encode(Map<Integer, DiskWatermark> table) {
        WireWriter out = new WireWriter();
        out.fixed32(0);
        out.fixed32(0);
        out.list(List.copyOf(table.values()), DiskWatermark::write);
        byte[] half = out.toByteArray();
        Bytes.putInt(half, Integer.BYTES, half.length - HEADER_BYTES);
        Bytes.putInt(half, 0, Checksums.of(half, Integer.BYTES, half.length - Integer.BYTES));
        return half;
    }

    private void load(byte[] bytes, int start) {
        int sizeBytes = bytes.length - start;
        int length = sizeBytes < HEADER_BYTES ? 0 : Bytes.getInt(bytes, start + Integer.BYTES);
        if (length > 0
                && length <= sizeBytes - HEADER_BYTES
                && Bytes.getInt(bytes, start) == Checksums.of(bytes, start + Integer.BYTES, Integer.BYTES + length)) {
            byte[] table = Arrays.copyOfRange(bytes, start + HEADER_BYTES, start + HEADER_BYTES + length);
            new WireReader(table).list(DiskWatermark::read).forEach(this::raise);
        }
    }

    private void raise(DiskWatermark disk) {
        if (!covers(latest.get(disk.node()), disk)) {
            latest.put(disk.node(), disk);
        }
    }

    private static boolean covers(@Nullable DiskWatermark held, DiskWatermark disk) {
        return held != null
                && (held.boot() > disk.boot() || (held.boot() == disk.boot() && held.position() >= disk.position()));
    }
}
