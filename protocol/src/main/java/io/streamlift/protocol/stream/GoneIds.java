package io.streamlift.protocol.stream;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A Bloom filter of the ids of a stream's events that are deleted or expired, but young enough to be retried. A backup lacks those
 * events, so a restored stream stores no append that the filter may hold until every such retry has ended. A few hundred ids fill it.
 *
 * @param seenMillis a time of day by which all of the events had been stored
 */
public record GoneIds(long seenMillis, BigInteger bits) {
    private static final int BITS = 440;
    private static final int HASHES = 8;

    /** The size of {@link #toBytes}. It must fit where a record keeps a rank, and differ from the size of one. */
    public static final int BYTES = Long.BYTES + BITS / Byte.SIZE;

    public static final GoneIds NONE = new GoneIds(0, BigInteger.ZERO);

    /** For ids that are too many, or cannot be read. */
    public static final GoneIds ANY =
            new GoneIds(0, BigInteger.ONE.shiftLeft(BITS).subtract(BigInteger.ONE));

    /** What the second release tells, which gathered none. A restore works out for how long any id may be among them. */
    public static final GoneIds UNKNOWN = new GoneIds(-1, ANY.bits);

    public GoneIds with(EventBlock events, int offset) {
        return new GoneIds(seenMillis, bits.or(bitsOf(events, offset)));
    }

    /** Adds the events whose times are so recent that they may still be retried. */
    public GoneIds withRecent(EventBlock events, long wallMillis) {
        GoneIds ids = this;
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset)) {
            long storedMillis = Math.min(events.timeMillis(offset), wallMillis);
            if (wallMillis - storedMillis < Limits.ID_MEMORY_MILLIS) {
                ids = ids.with(events, offset).seenAt(Math.max(ids.seenMillis, storedMillis));
            }
        }
        return ids;
    }

    public GoneIds seenAt(long wallMillis) {
        return isEmpty() ? NONE : equals(UNKNOWN) ? this : new GoneIds(wallMillis, bits);
    }

    public boolean isEmpty() {
        return bits.signum() == 0;
    }

    /** Whether a retry may still come. A clock that is far behind says no, or it would hold appends for as long as it is wrong. */
    public boolean isCurrentAt(long wallMillis) {
        return !isEmpty() && Math.abs(wallMillis - seenMillis) < Limits.ID_MEMORY_MILLIS;
    }

    /** A stream loses its events in order, so if any of an append's are gone, the first is. */
    public boolean mayHold(EventBlock append) {
        return bitsOf(append, 0).andNot(bits).signum() == 0;
    }

    private static BigInteger bitsOf(EventBlock events, int offset) {
        long hash = mix(mix(events.idHigh(offset)) + events.idLow(offset));
        return IntStream.range(0, HASHES)
                .mapToObj(i -> BigInteger.ONE.shiftLeft(Math.floorMod(mix(hash + i), BITS)))
                .reduce(BigInteger.ZERO, BigInteger::or);
    }

    private static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    /** The time and then the bits, as one big-endian number. */
    public byte[] toBytes() {
        byte[] number = BigInteger.valueOf(seenMillis).shiftLeft(BITS).or(bits).toByteArray();
        byte[] padded = new byte[BYTES];
        Arrays.fill(padded, (byte) (seenMillis < 0 ? -1 : 0));
        System.arraycopy(number, 0, padded, BYTES - number.length, number.length);
        return padded;
    }

    public static GoneIds ofBytes(byte[] bytes) {
        if (bytes.length != BYTES) {
            throw new MalformedException("a filter of ids of " + bytes.length + " bytes");
        }
        BigInteger number = new BigInteger(bytes);
        return new GoneIds(number.shiftRight(BITS).longValue(), number.and(ANY.bits));
    }

    public static GoneIds read(WireReader in) {
        return in.bool() ? ofBytes(in.bytes()) : NONE;
    }

    public void write(WireWriter out) {
        out.bool(!equals(NONE));
        if (!equals(NONE)) {
            out.bytes(toBytes());
        }
    }
}
