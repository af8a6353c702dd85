package io.streamlift.protocol.stream;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A stream's name: 1 to 255 bytes of UTF-8 with no control characters, ordered by those bytes. */
public final class StreamName implements Comparable<StreamName> {
    public static final int SLOTS = 1 << 14;

    /** A class of its own, so that only a process that has such tables draws a key. */
    private static final class Secret {
        static final long[] KEY = new SecureRandom().longs(2).toArray();
    }

    private final byte[] utf8;
    private final int hash;

    /** 0 until it is needed. Threads that race to set it write the same value. */
    private int keyedHash;

    private StreamName(byte[] utf8) {
        this.utf8 = utf8;
        this.hash = hash(utf8);
    }

    /** Takes a name from a person, and throws {@link IllegalArgumentException} with the reason if it is not one. */
    public static StreamName of(String name) {
        byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
        String problem = new String(utf8, StandardCharsets.UTF_8).equals(name) ? problemWith(utf8) : "is not Unicode";
        if (problem != null) {
            throw new IllegalArgumentException("the stream name " + problem);
        }
        return new StreamName(utf8);
    }

    /** Takes a name from a network or a disk, and keeps the array. */
    public static StreamName decode(byte[] utf8) {
        String problem = problemWith(utf8);
        if (problem != null) {
            throw new MalformedException("the stream name " + problem);
        }
        return new StreamName(utf8);
    }

    public static StreamName read(WireReader in) {
        return decode(in.bytes());
    }

    public void write(WireWriter out) {
        out.bytes(utf8);
    }

    /** The name's bytes, which the caller must not change. None is below 0x20, so 0 can end a name in a key. */
    public byte[] utf8() {
        return utf8;
    }

    /** The stream's row in the slot table. Part of the protocol: it can never change. */
    public int slot() {
        return hash >>> (Integer.SIZE - Integer.numberOfTrailingZeros(SLOTS));
    }

    /**
     * A hash for tables with open addressing, under a secret of this process. Anyone can make names with one {@link
     * #hashCode}, which only a table that falls back on their order can bear, as {@link java.util.HashMap} does.
     *
     * <p>It differs between runs, so nothing but the place in such a table may depend on it, and the table must not be
     * walked in that order.
     */
    public int keyedHash() {
        int known = keyedHash;
        if (known == 0) {
            known = (int) SipHash.of(Secret.KEY[0], Secret.KEY[1], utf8);
            keyedHash = known;
        }
        return known;
    }

    private static @Nullable String problemWith(byte[] utf8) {
        if (utf8.length == 0 || utf8.length > Limits.MAX_NAME_BYTES) {
            return "must have 1 to " + Limits.MAX_NAME_BYTES + " bytes, not " + utf8.length;
        }
        boolean ascii = true;
        for (byte b : utf8) {
            if ((b >= 0 && b < 0x20) || b == 0x7f) {
                return "must not hold control characters";
            }
            ascii &= b >= 0;
        }
        return ascii || Arrays.equals(utf8, new String(utf8, StandardCharsets.UTF_8).getBytes(StandardCharsets.UTF_8))
                ? null
                : "is not UTF-8";
    }

    /** CRC-32C, which is one instruction for eight bytes, then a multiplication to spread similar names. */
    private static int hash(byte[] utf8) {
        CRC32C crc = new CRC32C();
        crc.update(utf8);
        return (int) ((crc.getValue() * 0x9E3779B97F4A7C15L) >>> 32);
    }

    @Override
    public int compareTo(StreamName other) {
        return Arrays.compareUnsigned(utf8, other.utf8);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StreamName name && hash == name.hash && Arrays.equals(utf8, name.utf8);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return new String(utf8, StandardCharsets.UTF_8);
    }

    /** The ordinary stream in which the first release kept this one's metadata. Null if that name would be too long. */
    public @Nullable StreamName oldMetadataStream() {
        return utf8.length + 2 > Limits.MAX_NAME_BYTES ? null : of(this + "$$");
    }

    /** The stream whose {@link #oldMetadataStream} this is, or null. */
    public @Nullable StreamName ownerOfMetadata() {
        if (!holdsMetadata() || utf8.length == 2) {
            return null;
        }
        String name = toString();
        return of(name.substring(0, name.length() - 2));
    }

    /** Whether it is the {@link #oldMetadataStream} of another. */
    public boolean holdsMetadata() {
        byte[] name = utf8();
        return name.length >= 2 && name[name.length - 1] == '$' && name[name.length - 2] == '$';
    }
}
