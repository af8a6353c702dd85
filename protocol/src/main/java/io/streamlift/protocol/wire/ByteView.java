package io.streamlift.protocol.wire;

import java.util.Arrays;
import java.util.Objects;

/**
 * The start of an array that its owner will use again. Unless a method says otherwise, a view that is passed to it is valid only until it
 * returns, so whoever needs the bytes for longer must {@link #copy} them.
 */
public final class ByteView {
    private final byte[] array;
    private final int length;

    public ByteView(byte[] array, int length) {
        Objects.checkFromIndexSize(0, length, array.length);
        this.array = array;
        this.length = length;
    }

    public static ByteView of(byte[] whole) {
        return new ByteView(whole, whole.length);
    }

    /** The owner's array, which the caller must neither change nor keep. */
    public byte[] array() {
        return array;
    }

    public int length() {
        return length;
    }

    /** What it decodes are copies, which may be kept. */
    public WireReader reader() {
        return new WireReader(array, 0, length);
    }

    public byte[] copy() {
        return Arrays.copyOf(array, length);
    }

    public boolean contentEquals(byte[] other) {
        return Arrays.equals(array, 0, length, other, 0, other.length);
    }
}
