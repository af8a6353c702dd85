package io.streamlift.protocol.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;

/** A growing buffer that values are encoded into. */
public final class WireWriter {
    private byte[] bytes;
    private int size;
    private int readerRelease = Integer.MAX_VALUE;

    public WireWriter() {
        this(256);
    }

    public WireWriter(int capacity) {
        bytes = new byte[capacity];
    }

    /** The newest cluster version that the reader of these bytes knows. A value leaves out the fields that came later. */
    public int readerRelease() {
        return readerRelease;
    }

    public void setReaderRelease(int release) {
        readerRelease = release;
    }

    public void u8(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
    }

    public void bool(boolean value) {
        u8(value ? 1 : 0);
    }

    public void fixed32(int value) {
        reserve(Integer.BYTES);
        Bytes.putInt(bytes, size, value);
        size += Integer.BYTES;
    }

    public void fixed64(long value) {
        reserve(Long.BYTES);
        Bytes.putLong(bytes, size, value);
        size += Long.BYTES;
    }

    /** Writes a number that is not negative, seven bits to a byte. */
    public void varint(long value) {
        if (value < 0) {
            throw new IllegalArgumentException("negative varint " + value);
        }
        reserve(9);
        long rest = value;
        while (rest >= 0x80) {
            bytes[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[size++] = (byte) rest;
    }

    public void uuid(UUID value) {
        fixed64(value.getMostSignificantBits());
        fixed64(value.getLeastSignificantBits());
    }

    /** Writes bytes with no length before them. */
    public void raw(byte[] value, int offset, int length) {
        reserve(length);
        System.arraycopy(value, offset, bytes, size, length);
        size += length;
    }

    public void bytes(byte[] value) {
        varint(value.length);
        raw(value, 0, value.length);
    }

    public void string(String value) {
        bytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public <T> void list(List<T> items, BiConsumer<T, WireWriter> writer) {
        varint(items.size());
        for (T item : items) {
            writer.accept(item, this);
        }
    }

    public int size() {
        return size;
    }

    /** The live buffer, valid up to {@link #size()} and until the next write. */
    public byte[] array() {
        return bytes;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    /** What has been written, valid until the next write. */
    public ByteView view() {
        return new ByteView(bytes, size);
    }

    public void clear() {
        size = 0;
    }

    private void reserve(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, (int)
                    Math.min(2L * bytes.length, Integer.MAX_VALUE - 8)));
        }
    }
}
