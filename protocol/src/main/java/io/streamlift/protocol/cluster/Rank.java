package io.streamlift.protocol.cluster;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Where a log ends and how far it is committed, as a value that a record can hold. Only nodes know what the bytes mean. */
public final class Rank {
    public static final Rank UNKNOWN = new Rank(new byte[0]);

    private static final int POINT_BYTES = 25;

    /** The rank of an empty log, which every other outranks. */
    public static final Rank LOWEST = new Rank(new byte[POINT_BYTES]);

    private static final int MAX_BYTES = 64;

    private final byte[] bytes;

    private Rank(byte[] bytes) {
        this.bytes = bytes;
    }

    public static Rank of(byte[] bytes) {
        if (bytes.length > MAX_BYTES) {
            throw new MalformedException("a rank of " + bytes.length + " bytes");
        }
        return new Rank(bytes.clone());
    }

    public static Rank read(WireReader in) {
        return of(in.bytes());
    }

    public void write(WireWriter out) {
        out.bytes(bytes);
    }

    public boolean isKnown() {
        return bytes.length > 0;
    }

    /** For ranks of one point each, whose bytes sort as the points do. */
    public boolean isAbove(Rank other) {
        return Arrays.compareUnsigned(bytes, other.bytes) > 0;
    }

    /** Of a rank of two points, the first or the second alone. Any other rank gives the lowest. */
    public Rank point(int index) {
        return bytes.length == 2 * POINT_BYTES
                ? new Rank(Arrays.copyOfRange(bytes, index * POINT_BYTES, (index + 1) * POINT_BYTES))
                : LOWEST;
    }

    int sizeBytes() {
        return bytes.length;
    }

    public byte[] bytes() {
        return bytes.clone();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Rank rank && Arrays.equals(bytes, rank.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
