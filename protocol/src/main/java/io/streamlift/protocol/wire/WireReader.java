package io.streamlift.protocol.wire;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/** Decodes what {@link WireWriter} wrote. Bad input gives {@link MalformedException}, never a large allocation. */
public final class WireReader {
    private final byte[] bytes;
    private final int end;
    private int offset;
    private int itemsLeft = Integer.MAX_VALUE;

    public WireReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public WireReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        this.end = offset + length;
    }

    /** Bounds the items of all lists together. As objects, millions of short ones take far more than their bytes. */
    public void limitItems(int most) {
        itemsLeft = most;
    }

    public boolean hasMore() {
        return offset < end;
    }

    public int remaining() {
        return end - offset;
    }

    /** Where the next byte lies in the array. */
    public int position() {
        return offset;
    }

    public void skip(int length) {
        take(length);
    }

    public int u8() {
        return bytes[take(1)] & 0xff;
    }

    public boolean bool() {
        return u8() != 0;
    }

    public int fixed32() {
        return Bytes.getInt(bytes, take(Integer.BYTES));
    }

    public long fixed64() {
        return Bytes.getLong(bytes, take(Long.BYTES));
    }

    /** A number from 0 to {@code Long.MAX_VALUE}. */
    public long varlong() {
        long value = 0;
        for (int shift = 0; shift < 63; shift += 7) {
            int next = u8();
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException("varint is too long");
    }

    /** A number from 0 to {@code Integer.MAX_VALUE}. */
    public int varint() {
        long value = varlong();
        if (value > Integer.MAX_VALUE) {
            throw new MalformedException("number out of range: " + value);
        }
        return (int) value;
    }

    /** The number of items that follow, each of which takes at least a byte. */
    public int count() {
        int count = varint();
        if (count > end - offset) {
            throw new MalformedException(count + " items cannot fit in " + (end - offset) + " bytes");
        }
        if (count > itemsLeft) {
            throw new MalformedException("too many items in its lists");
        }
        itemsLeft -= count;
        return count;
    }

    public UUID uuid() {
        return new UUID(fixed64(), fixed64());
    }

    public byte[] bytes() {
        int length = varint();
        int start = take(length);
        return Arrays.copyOfRange(bytes, start, start + length);
    }

    public String string() {
        return new String(bytes(), StandardCharsets.UTF_8);
    }

    /** The constant whose ordinal is the next byte. */
    public <E extends Enum<E>> E oneOf(E[] constants) {
        int ordinal = u8();
        if (ordinal >= constants.length) {
            throw new MalformedException("unknown code " + ordinal);
        }
        return constants[ordinal];
    }

    public <T> List<T> list(Function<WireReader, T> reader) {
        int count = count();
        List<T> items = new ArrayList<>(Math.min(count, 1024));
        for (int i = 0; i < count; i++) {
            items.add(reader.apply(this));
        }
        return items;
    }

    private int take(int length) {
        if (length > end - offset) {
            throw new MalformedException("input ends " + (length - (end - offset)) + " bytes early");
        }
        int start = offset;
        offset += length;
        return start;
    }
}
