package io.streamlift.storage.engine;

import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoint of a {@link WitnessTable}. One thread may use it at a time.
 *
 * <p>The file has two halves, each a CRC, a length and the whole table. A save overwrites and flushes one and then the other, so it needs
 * no free space, a torn write leaves a sound copy, and damage to either half loses nothing that a finished save held.
 */
final class WitnessFile {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
    private static final String NAME = "witnessed";
    private static final int PAGE_BYTES = 4096;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Folder folder;
    private @Nullable OpenFile file;
    private int halfBytes;
    private boolean wasHalfSaved;

    WitnessFile(Folder folder) {
        this.folder = folder;
    }

    /** The highest entries of every sound copy. The table is empty if there is none. */
    WitnessTable read() {
        WitnessTable table = new WitnessTable();
        // One wrong read does not show that anything is lost, and the next save would make it so.
        for (int reading = 0; reading < 2 && exists(); reading++) {
            try {
                byte[] bytes = folder.read(NAME, Integer.MAX_VALUE);
                load(bytes, 0, table);
                load(bytes, bytes.length / 2, table);
                wasHalfSaved |= !Arrays.equals(bytes, 0, bytes.length / 2, bytes, bytes.length / 2, bytes.length);
            } catch (UncheckedIOException e) {
                LOG.warn("What this node had witnessed of others cannot be read: {}", e.toString());
            }
        }
        return table;
    }

    /** Throws {@link io.streamlift.storage.NoRoomException} if the file has to be made anew, and the disk is full. */
    void save(byte[] table) {
        int sizeBytes = HEADER_BYTES + table.length;
        if (file != null && sizeBytes <= halfBytes) {
            byte[] half = half(table, halfBytes);
            for (long start : new long[] {0, halfBytes}) {
                file.write(start, half, half.length);
                file.flush();
            }
            return;
        }
        // Each process begins with a new file, since it cannot tell whether a half of the last one's is torn.
        int grownBytes = Math.ceilDiv(2 * sizeBytes, PAGE_BYTES) * PAGE_BYTES;
        byte[] whole = Arrays.copyOf(half(table, grownBytes), 2 * grownBytes);
        System.arraycopy(whole, 0, whole, grownBytes, grownBytes);
        close();
        folder.replace(NAME, whole);
        file = folder.open(NAME);
        halfBytes = grownBytes;
    }

    /** Whether its halves differed when it was read. The newer may then be only in the page cache, after a flush that failed. */
    boolean wasHalfSaved() {
        return wasHalfSaved;
    }

    boolean exists() {
        return folder.list().contains(NAME);
    }

    boolean isOpen() {
        return file != null;
    }

    void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private static byte[] half(byte[] table, int sizeBytes) {
        byte[] half = new byte[sizeBytes];
        Bytes.putInt(half, Integer.BYTES, table.length);
        System.arraycopy(table, 0, half, HEADER_BYTES, table.length);
        Bytes.putInt(half, 0, Checksums.of(half, Integer.BYTES, Integer.BYTES + table.length));
        return half;
    }

    private static void load(byte[] bytes, int start, WitnessTable table) {
        int sizeBytes = bytes.length - start;
        int length = sizeBytes < HEADER_BYTES ? 0 : Bytes.getInt(bytes, start + Integer.BYTES);
        if (length > 0
                && length <= sizeBytes - HEADER_BYTES
                && Bytes.getInt(bytes, start) == Checksums.of(bytes, start + Integer.BYTES, Integer.BYTES + length)) {
            table.merge(Arrays.copyOfRange(bytes, start + HEADER_BYTES, start + HEADER_BYTES + length));
        }
    }
}
