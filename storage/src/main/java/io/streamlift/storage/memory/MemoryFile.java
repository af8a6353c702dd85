package io.streamlift.storage.memory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A file that remembers what each unflushed write replaced. */
final class MemoryFile {
    /** Smaller than any real sector, so that even short writes tear. */
    static final int SECTOR_BYTES = 64;

    private byte[] bytes = new byte[0];
    private int flushedSize;
    private int misreadOffset;
    private int misreadsLeft;
    private int refusedOffset = -1;

    /** The flushed content of every sector written since, by its offset. */
    private final NavigableMap<Integer, byte[]> flushedSectors = new TreeMap<>();

    /** The same, for sectors whose flush failed. As in Linux, they are read from the cache, and no flush writes them. */
    private final NavigableMap<Integer, byte[]> abandonedSectors = new TreeMap<>();

    int size() {
        return bytes.length;
    }

    void read(int offset, byte[] into, int length) {
        if (refuses(offset, length)) {
            throw new UncheckedIOException(new IOException("Input/output error"));
        }
        System.arraycopy(bytes, offset, into, 0, length);
        if (misreadsLeft > 0 && misreadOffset >= offset && misreadOffset < offset + length) {
            into[misreadOffset - offset] ^= 1;
            misreadsLeft--;
        }
    }

    boolean refuses(int offset, int length) {
        return refusedOffset >= offset && refusedOffset < offset + length;
    }

    void refuseReads(int offset) {
        refusedOffset = offset;
    }

    void misread(int offset, int times) {
        misreadOffset = offset;
        misreadsLeft = times;
    }

    void write(int offset, byte[] source, int length) {
        if (offset + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, offset + length);
        }
        for (int sector = offset - offset % SECTOR_BYTES; sector < offset + length; sector += SECTOR_BYTES) {
            byte[] onDisk = abandonedSectors.remove(sector);
            flushedSectors.computeIfAbsent(
                    sector, at -> onDisk != null ? onDisk : Arrays.copyOfRange(bytes, at, at + SECTOR_BYTES));
        }
        System.arraycopy(source, 0, bytes, offset, length);
    }

    void truncate(int size) {
        bytes = Arrays.copyOf(bytes, size);
        abandonedSectors.tailMap(size).clear();
        flush();
    }

    void flush() {
        flushedSectors.clear();
        flushedSize = bytes.length;
    }

    /** Leaves the unflushed sectors looking flushed, until they are written again or the power is cut. */
    void failFlush() {
        abandonedSectors.putAll(flushedSectors);
        flushedSectors.clear();
    }

    /** Keeps none, all or some of the unflushed sectors, and may leave one that it did not keep as noise. */
    void crash(RandomGenerator random) {
        flushedSectors.putAll(abandonedSectors);
        abandonedSectors.clear();
        if (flushedSectors.isEmpty()) {
            return;
        }
        int keepInFour = random.nextInt(5);
        flushedSectors.forEach((sector, old) -> {
            if (random.nextInt(4) >= keepInFour) {
                byte[] left = old.clone();
                if (random.nextInt(8) == 0) {
                    random.nextBytes(left);
                }
                System.arraycopy(left, 0, bytes, sector, Math.min(SECTOR_BYTES, bytes.length - sector));
            }
        });
        if (bytes.length > flushedSize && random.nextBoolean()) {
            bytes = Arrays.copyOf(bytes, random.nextInt(flushedSize, bytes.length));
        }
        flush();
    }

    void flipBit(long bit) {
        bytes[(int) (bit / Byte.SIZE)] ^= (byte) (1 << (bit % Byte.SIZE));
    }

    MemoryFile copy() {
        MemoryFile copy = new MemoryFile();
        copy.bytes = bytes.clone();
        copy.flushedSize = flushedSize;
        copy.flushedSectors.putAll(flushedSectors);
        copy.abandonedSectors.putAll(abandonedSectors);
        return copy;
    }
}
