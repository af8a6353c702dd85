package io.streamlift.storage.engine;

import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small table that is saved often, such as the checkpoint of a {@link WitnessTable}. One thread may use it at a time.
 *
 * <p>The file has two halves, each a CRC, a length and the whole table. A save overwrites and flushes one and then the other, so it needs
 * no free space, a torn write leaves a sound copy, and damage to either half loses nothing that a finished save held.
 */
final class MirroredFile {
    private static final Logger LOG = LoggerFactory.getLogger(MirroredFile.class);
    private static final int PAGE_BYTES = 4096;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Folder folder;
    private final String name;
    private @Nullable OpenFile file;
    private int halfBytes;
    private boolean wasHalfSaved;

    MirroredFile(Folder folder, String name) {
        this.name = name;
        this.folder = folder;
    }

    /** Hands over every sound copy, some more than once. */
    void read(Consumer<byte[]> table) {
        // One wrong read does not show that anything is lost, and the next save would make it so.
        for (int reading = 0; reading < 2 && exists(); reading++) {
            try {
                byte[] bytes = folder.read(name, Integer.MAX_VALUE);
                load(bytes, 0, table);
                load(bytes, bytes.length / 2, table);
                wasHalfSaved |= !Arrays.equals(bytes, 0, bytes.length / 2, bytes, bytes.length / 2, bytes.length);
            } catch (UncheckedIOException e) {
                LOG.warn("What this node had {} of others cannot be read: {}", name, e.toString());
            }
        }
    }

    /** Throws {@link io.streamlift.storage.NoRoomException} if the file has to be made anew, and the disk is full. */
    void save(byte[] table) {
        int sizeBytes = HEADER_BYTES + table.length;
        if (file != null && fits(table)) {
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
        folder.replace(name, whole);
        file = folder.open(name);
        halfBytes = grownBytes;
    }

    /** Whether its halves differed when it was read. The newer may then be only in the page cache, after a flush that failed. */
    boolean wasHalfSaved() {
        return wasHalfSaved;
    }

    /** Whether saving that table needs no new file. */
    boolean fits(byte[] table) {
        return file != null && HEADER_BYTES + table.length <= halfBytes;
    }

    boolean exists() {
        return folder.list().contains(name);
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

    private static void load(byte[] bytes, int start, Consumer<byte[]> table) {
        int sizeBytes = bytes.length - start;
        int length = sizeBytes < HEADER_BYTES ? 0 : Bytes.getInt(bytes, start + Integer.BYTES);
        if (length > 0
                && length <= sizeBytes - HEADER_BYTES
                && Bytes.getInt(bytes, start) == Checksums.of(bytes, start + Integer.BYTES, Integer.BYTES + length)) {
            table.accept(Arrays.copyOfRange(bytes, start + HEADER_BYTES, start + HEADER_BYTES + length));
        }
    }
}
