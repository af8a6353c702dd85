package io.streamlift.protocol.stream;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongPredicate;

/**
 * Consecutive events in encoded form, which nodes store and ship without decoding.
 *
 * <p>Each is a 32-byte header (id 16, time 8, flags 1, type length 1, metadata length 2, data length 4) and then
 * its type, metadata and data. Methods that take an {@code offset} want the start of an event: 0 for the first,
 * and {@link #after} for each next one.
 *
 * <p>An {@link Erasure} and an erased event have a <i>mark</i>, and their content tells them apart: an erased event's is all zeros. Earlier
 * releases stored any unknown flag that a client sent. So the mark is a new flag together with two that every leader has overwritten, and a
 * marked event keeps the values of those two in other bits.
 */
public final class EventBlock {
    public static final EventBlock EMPTY = new EventBlock(new byte[0], 0);
    public static final int HEADER_BYTES = 32;

    private static final int TIME = 16;
    private static final int SHAPE = 24;
    private static final int DATA_LENGTH = 28;
    private static final int JSON_FLAG = 1 << 24;
    private static final int CONTINUED_FLAG = 2 << 24;
    private static final int OUT_OF_ORDER_FLAG = 4 << 24;
    private static final int MAY_BE_AHEAD_FLAG = 8 << 24;
    private static final int UNDATED_FLAG = 16 << 24;
    private static final int FIRST_RELEASE_FLAGS = OUT_OF_ORDER_FLAG | MAY_BE_AHEAD_FLAG;
    private static final int MARK = 128 << 24 | FIRST_RELEASE_FLAGS;

    /** How far a marked event moves {@link #FIRST_RELEASE_FLAGS} up. */
    private static final int MOVED_BITS = 3;

    /** Only an event without a mark has this. Earlier releases ignore it, and their leaders clear it. A retry need not agree in it. */
    private static final int BINARY_METADATA_FLAG = 64 << 24;

    private static final int LENGTHS = JSON_FLAG - 1;

    private final byte[] bytes;
    private final int count;

    private EventBlock(byte[] bytes, int count) {
        this.bytes = bytes;
        this.count = count;
    }

    /** Encodes events with no time yet. Throws {@link IllegalArgumentException} if one is over a limit. */
    public static EventBlock of(List<Event> events) {
        // Exact unless a type is not ASCII, so that the buffer can become the block without a copy.
        long size = 0;
        for (Event event : events) {
            size += (long) HEADER_BYTES + event.type().length() + event.metadata().length + event.data().length;
        }
        WireWriter out = new WireWriter((int) Math.min(size, Limits.MAX_APPEND_BYTES));
        for (Event event : events) {
            byte[] type = event.type().getBytes(StandardCharsets.UTF_8);
            requireAtMost("type", type.length, Limits.MAX_TYPE_BYTES);
            requireAtMost("metadata", event.metadata().length, Limits.MAX_METADATA_BYTES);
            requireAtMost(
                    "content",
                    (long) type.length + event.metadata().length + event.data().length,
                    Limits.MAX_EVENT_BYTES);
            out.uuid(event.id());
            out.fixed64(0);
            out.fixed32((event.json() ? JSON_FLAG : 0)
                    | (event.binaryMetadata() ? BINARY_METADATA_FLAG : 0)
                    | type.length << 16
                    | event.metadata().length);
            out.fixed32(event.data().length);
            out.raw(type, 0, type.length);
            out.raw(event.metadata(), 0, event.metadata().length);
            out.raw(event.data(), 0, event.data().length);
        }
        return new EventBlock(out.size() == out.array().length ? out.array() : out.toByteArray(), events.size());
    }

    /** Encodes one event with its own time, for an import. */
    public static EventBlock timed(Event event, long timeMillis) {
        EventBlock block = of(List.of(event));
        Bytes.putLong(block.bytes, TIME, timeMillis);
        return block;
    }

    /** The same, for one that may be an erasure, or have been erased and so have no content. */
    public static EventBlock timed(StoredEvent stored) {
        EventBlock block = timed(stored.event(), stored.timeMillis());
        if (stored.kind() == StoredEvent.Kind.ERASURE) {
            block.mark(0);
        }
        return stored.erased() ? block.erase(0, position -> true) : block;
    }

    /** Encodes an {@link Erasure} with its mark. */
    public static EventBlock erasing(Event erasure) {
        EventBlock block = of(List.of(erasure));
        block.mark(0);
        return block;
    }

    /** Checks that the bytes are whole events, and keeps the array. */
    public static EventBlock decode(byte[] bytes) {
        int count = 0;
        for (int offset = 0; offset < bytes.length; count++) {
            long content = bytes.length - offset < HEADER_BYTES ? Long.MAX_VALUE : contentBytes(bytes, offset);
            if (content > bytes.length - offset - HEADER_BYTES) {
                throw new MalformedException("event " + count + " is cut short");
            }
            // A salvaged event keeps the time that it is sent with, and a replica's state could not record this one.
            if (Bytes.getLong(bytes, offset + TIME) < 0) {
                throw new MalformedException("event " + count + " has a negative time");
            }
            offset += HEADER_BYTES + (int) content;
        }
        return count == 0 ? EMPTY : new EventBlock(bytes, count);
    }

    public static EventBlock concat(List<EventBlock> blocks) {
        if (blocks.size() == 1) {
            return blocks.get(0);
        }
        int size = 0;
        int count = 0;
        for (EventBlock block : blocks) {
            size += block.bytes.length;
            count += block.count;
        }
        byte[] bytes = new byte[size];
        int offset = 0;
        for (EventBlock block : blocks) {
            System.arraycopy(block.bytes, 0, bytes, offset, block.bytes.length);
            offset += block.bytes.length;
        }
        return new EventBlock(bytes, count);
    }

    public static EventBlock read(WireReader in) {
        return decode(in.bytes());
    }

    public void write(WireWriter out) {
        out.bytes(bytes);
    }

    public int count() {
        return count;
    }

    public int sizeBytes() {
        return bytes.length;
    }

    /** The encoded events, which the caller must not change. */
    public byte[] bytes() {
        return bytes;
    }

    /** The offset of the event that follows the one at this offset, or {@link #sizeBytes()} after the last. */
    public int after(int offset) {
        return offset + HEADER_BYTES + (int) contentBytes(bytes, offset);
    }

    public long idHigh(int offset) {
        return Bytes.getLong(bytes, offset);
    }

    public long idLow(int offset) {
        return Bytes.getLong(bytes, offset + Long.BYTES);
    }

    /** Whether the event at the offset has the same type, metadata and data as one in another block. An erased event may have had any. */
    public boolean hasSameContent(int offset, EventBlock other, int otherOffset) {
        if (isErased(offset) || other.isErased(otherOffset)) {
            return true;
        }
        int lengthsAndJson = CONTINUED_FLAG - 1;
        return ((Bytes.getInt(bytes, offset + SHAPE) ^ Bytes.getInt(other.bytes, otherOffset + SHAPE)) & lengthsAndJson)
                        == 0
                && Arrays.equals(
                        bytes,
                        offset + HEADER_BYTES,
                        after(offset),
                        other.bytes,
                        otherOffset + HEADER_BYTES,
                        other.after(otherOffset));
    }

    public boolean hasSameData(int offset, EventBlock other, int otherOffset) {
        if (isErased(offset) || other.isErased(otherOffset)) {
            return true;
        }
        int end = after(offset);
        int otherEnd = other.after(otherOffset);
        return Arrays.equals(
                bytes,
                end - Bytes.getInt(bytes, offset + DATA_LENGTH),
                end,
                other.bytes,
                otherEnd - Bytes.getInt(other.bytes, otherOffset + DATA_LENGTH),
                otherEnd);
    }

    /** A hash of the first event's id and data, which replicas store. Metadata is left out, since tracing changes it with each attempt. */
    public long digestOfFirst() {
        return isErased(0) ? digestOfFirstId() : digestOfFirst(Bytes.getInt(bytes, DATA_LENGTH));
    }

    /** What {@link #digestOfFirst} gives once that event has been erased. */
    public long digestOfFirstId() {
        return ~digestOfFirst(0);
    }

    private long digestOfFirst(int dataBytes) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(bytes, 0, TIME);
            digest.update(bytes, after(0) - dataBytes, dataBytes);
            return Bytes.getLong(digest.digest(), 0);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }

    public long timeMillis(int offset) {
        return Bytes.getLong(bytes, offset + TIME);
    }

    /** The latest time of any of the events, or 0 if there are none. */
    public long latestTimeMillis() {
        long latest = 0;
        for (int offset = 0; offset < bytes.length; offset = after(offset)) {
            latest = Math.max(latest, timeMillis(offset));
        }
        return latest;
    }

    /** Whether the first release, which alone sets this flag, found that an earlier event of the stream has a far later time. */
    public boolean isOutOfOrder(int offset) {
        return (firstReleaseFlags(offset) & OUT_OF_ORDER_FLAG) != 0;
    }

    /** Whether the event was imported as exactly as old as the one before it, so that its own time says nothing of its age. */
    public boolean isUndated(int offset) {
        return (Bytes.getInt(bytes, offset + SHAPE) & UNDATED_FLAG) != 0;
    }

    /** Only for the leader, before anyone else holds the block. */
    public void flagUndated(int offset) {
        Bytes.putInt(bytes, offset + SHAPE, Bytes.getInt(bytes, offset + SHAPE) | UNDATED_FLAG);
    }

    /** Whether the first release, which alone sets this flag, could not rule out that the event's time was far in the future. */
    public boolean mayBeAhead(int offset) {
        return (firstReleaseFlags(offset) & MAY_BE_AHEAD_FLAG) != 0;
    }

    private int firstReleaseFlags(int offset) {
        return Bytes.getInt(bytes, offset + SHAPE) >>> (isMarked(offset) ? MOVED_BITS : 0) & FIRST_RELEASE_FLAGS;
    }

    /** Whether any event has the mark. Only a caller that may erase can have such a block stored. */
    public boolean hasMarks() {
        for (int offset = 0; offset < bytes.length; offset = after(offset)) {
            if (isMarked(offset)) {
                return true;
            }
        }
        return false;
    }

    public boolean isMarked(int offset) {
        return (Bytes.getInt(bytes, offset + SHAPE) & MARK) == MARK;
    }

    public boolean isErased(int offset) {
        if (!isMarked(offset)) {
            return false;
        }
        int end = after(offset);
        int at = metadataAt(offset);
        while (at < end && bytes[at] == 0) {
            at++;
        }
        return at == end;
    }

    /** The positions that the event erases, in rising order. There are none unless it is an erasure, and lies after them all. */
    public long[] erasedBy(int offset, long position) {
        long[] listed = isMarked(offset) && !isErased(offset) ? Erasure.positionsIn(eventAt(offset)) : Erasure.NONE;
        return listed.length > 0 && listed[listed.length - 1] < position ? listed : Erasure.NONE;
    }

    /** A copy in which the events at those positions are erased, or this very block if they are already. An erasure stays as it is. */
    public EventBlock erase(long firstPosition, LongPredicate positions) {
        EventBlock result = this;
        long position = firstPosition;
        for (int offset = 0; offset < bytes.length; offset = after(offset), position++) {
            if (positions.test(position) && !isErased(offset) && erasedBy(offset, position).length == 0) {
                result = result == this ? new EventBlock(bytes.clone(), count) : result;
                Arrays.fill(result.bytes, metadataAt(offset), after(offset), (byte) 0);
                result.mark(offset);
                Bytes.putInt(result.bytes, offset + SHAPE, Bytes.getInt(result.bytes, offset + SHAPE) & ~JSON_FLAG);
            }
        }
        return result;
    }

    private void mark(int offset) {
        int kept = Bytes.getInt(bytes, offset + SHAPE) & (LENGTHS | JSON_FLAG | CONTINUED_FLAG | UNDATED_FLAG);
        Bytes.putInt(bytes, offset + SHAPE, kept | firstReleaseFlags(offset) << MOVED_BITS | MARK);
    }

    /** The lengths, and the flags that a writer decides. A mark counts only on an erasure or an erased event. */
    private int shapeAsSent(int offset) {
        boolean marked = isErased(offset) || erasedBy(offset, Long.MAX_VALUE).length > 0;
        int shape = Bytes.getInt(bytes, offset + SHAPE);
        return (shape & (LENGTHS | JSON_FLAG)) | (marked ? MARK : shape & BINARY_METADATA_FLAG);
    }

    private int metadataAt(int offset) {
        return offset + HEADER_BYTES + (Bytes.getInt(bytes, offset + SHAPE) >>> 16 & 0xff);
    }

    /**
     * Makes the block one append, in place: gives every event its time, and flags all but the last as continued. Only for
     * the leader, before anyone else holds the block.
     *
     * @param latestMillis the latest time in the stream so far. Ordinary clock skew does not make times fall below it, but
     *     one that is far ahead is not followed.
     */
    public void stamp(long nowMillis, long latestMillis) {
        boolean outOfOrder = latestMillis - nowMillis > Limits.MAX_CLOCK_SKEW_MILLIS;
        long timeMillis = Math.max(nowMillis, outOfOrder ? 0 : latestMillis);
        for (int offset = 0, next; offset < bytes.length; offset = next) {
            next = after(offset);
            int shape = shapeAsSent(offset);
            int flags = next < bytes.length ? CONTINUED_FLAG : 0;
            Bytes.putLong(bytes, offset + TIME, timeMillis);
            Bytes.putInt(bytes, offset + SHAPE, shape | flags);
        }
    }

    /** As {@link #stamp}, for an import. The events keep their times, and the appends that they came in, of which the last ends here. */
    public void keepStamps() {
        for (int offset = 0, next; offset < bytes.length; offset = next) {
            next = after(offset);
            int flags = next < bytes.length && isContinued(bytes, offset) ? CONTINUED_FLAG : 0;
            Bytes.putInt(bytes, offset + SHAPE, shapeAsSent(offset) | flags);
        }
    }

    /**
     * What a restore puts in the place of the last event of a stream whose events had all expired. With no event above its first
     * position, the stream would count as deleted. Nobody is shown this one, since it is older than any that an age limit has taken.
     */
    public static EventBlock expiredStandIn() {
        return timed(new Event(new UUID(0, 0), "$expired", new byte[0], new byte[0], false), 1);
    }

    /** A stand-in for each event, which has nothing of it but its id. They belong to the same append as whatever follows them. */
    public EventBlock toStandIns() {
        byte[] one = expiredStandIn().bytes;
        Bytes.putInt(one, SHAPE, Bytes.getInt(one, SHAPE) | CONTINUED_FLAG);
        byte[] all = new byte[count * one.length];
        for (int offset = 0, at = 0; offset < bytes.length; offset = after(offset), at += one.length) {
            System.arraycopy(one, 0, all, at, one.length);
            System.arraycopy(bytes, offset, all, at, TIME);
        }
        return new EventBlock(all, count);
    }

    public boolean isExpiredStandIn(int offset) {
        return idHigh(offset) == 0 && idLow(offset) == 0 && timeMillis(offset) == 1;
    }

    /** Whether the encoded event at that offset is followed by more of its append. */
    public static boolean isContinued(byte[] events, int offset) {
        return (Bytes.getInt(events, offset + SHAPE) & CONTINUED_FLAG) != 0;
    }

    /** The size of the first of some encoded events, of which there must be that many. */
    public static int sizeOfFirst(byte[] events, long count) {
        return skip(events, 0, count);
    }

    /** The events with indexes from {@code from} up to {@code toExclusive}. */
    public EventBlock slice(int from, int toExclusive) {
        Objects.checkFromToIndex(from, toExclusive, count);
        if (toExclusive - from == count) {
            return this;
        }
        int start = skip(bytes, 0, from);
        return new EventBlock(
                Arrays.copyOfRange(bytes, start, skip(bytes, start, toExclusive - from)), toExclusive - from);
    }

    public List<StoredEvent> toEvents(long firstPosition) {
        List<StoredEvent> events = new ArrayList<>(count);
        for (int offset = 0; offset < bytes.length; offset = after(offset)) {
            long position = firstPosition + events.size();
            Event event = eventAt(offset);
            StoredEvent.Kind kind = StoredEvent.Kind.ORDINARY;
            if (isErased(offset)) {
                event = new Event(event.id(), event.type(), new byte[0], new byte[0], false);
                kind = StoredEvent.Kind.ERASED;
            } else if (erasedBy(offset, position).length > 0) {
                kind = StoredEvent.Kind.ERASURE;
            }
            events.add(new StoredEvent(position, timeMillis(offset), event, kind));
        }
        return events;
    }

    private Event eventAt(int offset) {
        int shape = Bytes.getInt(bytes, offset + SHAPE);
        int type = offset + HEADER_BYTES;
        int metadata = metadataAt(offset);
        int data = metadata + (shape & 0xffff);
        return new Event(
                new UUID(idHigh(offset), idLow(offset)),
                new String(bytes, type, metadata - type, StandardCharsets.UTF_8),
                Arrays.copyOfRange(bytes, metadata, data),
                Arrays.copyOfRange(bytes, data, after(offset)),
                (shape & JSON_FLAG) != 0,
                (shape & BINARY_METADATA_FLAG) != 0 && !isMarked(offset));
    }

    private static int skip(byte[] bytes, int start, long events) {
        int offset = start;
        for (long i = 0; i < events; i++) {
            offset += HEADER_BYTES + (int) contentBytes(bytes, offset);
        }
        return offset;
    }

    private static long contentBytes(byte[] bytes, int offset) {
        int shape = Bytes.getInt(bytes, offset + SHAPE);
        return (shape >>> 16 & 0xff)
                + (shape & 0xffff)
                + Integer.toUnsignedLong(Bytes.getInt(bytes, offset + DATA_LENGTH));
    }

    private static void requireAtMost(String part, long size, int limit) {
        if (size > limit) {
            throw new IllegalArgumentException("an event's " + part + " has " + size + " bytes; the limit is " + limit);
        }
    }

    /** Whether every type is UTF-8. Readers are given it as text, and so could not be given any other. */
    public boolean hasOnlyUtf8Types() {
        for (int offset = 0; offset < bytes.length; offset = after(offset)) {
            int start = offset + HEADER_BYTES;
            int end = start + (Bytes.getInt(bytes, offset + SHAPE) >>> 16 & 0xff);
            int ascii = start;
            while (ascii < end && bytes[ascii] >= 0) {
                ascii++;
            }
            if (ascii < end) {
                byte[] again =
                        new String(bytes, start, end - start, StandardCharsets.UTF_8).getBytes(StandardCharsets.UTF_8);
                if (!Arrays.equals(bytes, start, end, again, 0, again.length)) {
                    return false;
                }
            }
        }
        return true;
    }
}
