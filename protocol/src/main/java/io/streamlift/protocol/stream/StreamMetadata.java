package io.streamlift.protocol.stream;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A stream's metadata, which the registry keeps beside its record. As in KurrentDB it has the form of an event.
 *
 * @param revision 0 for the stream's first, and one more for each that replaces it
 * @param timeMillis when it was set
 */
public record StreamMetadata(long revision, long timeMillis, Event event) {
    /** What is shown of a stream that has limits, but no metadata. */
    public static final Event BLANK = new Event(new UUID(0, 0), "$metadata", new byte[0], new byte[] {'{', '}'}, true);

    /** Of the event's type, metadata and data together. */
    public static final int MAX_BYTES = 16 << 10;

    /** Those above it are only shown, and never stored. */
    public static final long MAX_REVISION = (1L << 52) - 1;

    public static final String TOO_LARGE = "a stream's metadata takes " + MAX_BYTES + " bytes at most";

    /** The first half of the id of a revision that only a change of limits has made. The second is the revision. */
    private static final long OF_NEW_LIMITS = 0x246c_696d_6974_7300L;

    /** Stands for the last set in the first release's {@code name$$}, which the registry cannot read. No revision there is this high. */
    public static final StreamMetadata IN_OLD_STREAM =
            new StreamMetadata(999_999_999, 0, new Event(new UUID(0, 0), "$metadata", new byte[0], new byte[0], true));

    /** Either is 0 for no limit. */
    public record NewLimits(long maxAgeMillis, long maxCount) {}

    public static StreamMetadata read(WireReader in) {
        return new StreamMetadata(
                in.varlong(), in.fixed64(), new Event(in.uuid(), in.string(), in.bytes(), in.bytes(), in.bool()));
    }

    public void write(WireWriter out) {
        out.varint(revision);
        out.fixed64(timeMillis);
        writeEvent(event, out);
    }

    /** What counts against {@link #MAX_BYTES}. */
    public static int sizeOf(Event event) {
        return event.type().getBytes(StandardCharsets.UTF_8).length
                + (newLimitsIn(event) == null ? event.metadata().length : 0)
                + event.data().length;
    }

    /** Tells a retry from other metadata under the same id. The registry stores it, so it must not change. */
    public static int checksumOf(Event event) {
        CRC32C crc = new CRC32C();
        crc.update(encode(out -> writeEvent(event, out)));
        return (int) crc.getValue();
    }

    /** The limits whose change made that revision, or null if a set made it. Those that its data names are then out of date. */
    public static @Nullable NewLimits newLimitsIn(Event event) {
        if (event.id().getMostSignificantBits() != OF_NEW_LIMITS || event.metadata().length != 2 * Long.BYTES) {
            return null;
        }
        ByteBuffer limits = ByteBuffer.wrap(event.metadata());
        return new NewLimits(limits.getLong(), limits.getLong());
    }

    /** The revision that follows when the limits are changed in another way. A set that expects this one then cannot put the old ones back. */
    public StreamMetadata afterNewLimits(NewLimits changed) {
        UUID id = new UUID(OF_NEW_LIMITS, revision + 1);
        byte[] limits = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(changed.maxAgeMillis())
                .putLong(changed.maxCount())
                .array();
        return new StreamMetadata(
                revision + 1, timeMillis, new Event(id, event.type(), limits, event.data(), event.json()));
    }

    /** Whether only changes of limits have followed {@link #IN_OLD_STREAM}. */
    public boolean hasItsDataInOldStream() {
        return event.data().length == 0 && newLimitsIn(event) != null;
    }

    public StoredEvent asEvent() {
        return new StoredEvent(revision, timeMillis, event);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StreamMetadata metadata && Arrays.equals(encode(this::write), encode(metadata::write));
    }

    @Override
    public int hashCode() {
        return event.id().hashCode();
    }

    private static void writeEvent(Event event, WireWriter out) {
        out.uuid(event.id());
        out.string(event.type());
        out.bytes(event.metadata());
        out.bytes(event.data());
        out.bool(event.json());
    }

    private static byte[] encode(Consumer<WireWriter> writer) {
        WireWriter out = new WireWriter();
        writer.accept(out);
        return out.toByteArray();
    }
}
