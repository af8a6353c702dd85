package io.streamlift.kurrent;

import static com.google.protobuf.CodedOutputStream.computeInt64Size;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.streamlift.kurrent.schema.Id;
import io.streamlift.kurrent.schema.ReadAnswer;
import io.streamlift.kurrent.schema.ReadAnswer.Found;
import io.streamlift.kurrent.schema.ReadAnswer.Stored;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.UUID;

/**
 * Writes events as gRPC messages of {@link ReadAnswer}. The generated classes give the same bytes, but they work by reflection,
 * and took half the time of a read.
 */
final class EventFrames {
    private static final int PREFIX_BYTES = 5;
    private static final int KEY = 1;
    private static final int VALUE = 2;
    private static final byte[] TYPE = Wire.TYPE.getBytes(UTF_8);
    private static final byte[] CONTENT_TYPE = Wire.CONTENT_TYPE.getBytes(UTF_8);
    private static final byte[] CREATED = "created".getBytes(UTF_8);
    private static final byte[] JSON = Wire.JSON.getBytes(UTF_8);
    private static final byte[] BINARY = "application/octet-stream".getBytes(UTF_8);

    private final StoredEvent stored;
    private final byte[] name;
    private final byte[] idText;
    private final byte[] type;
    private final byte[] contentType;
    private final byte[] created;
    private final long globalPosition;
    private final int halvesBytes;
    private final int idBytes;
    private final int storedBytes;
    private final int foundBytes;

    private EventFrames(StoredEvent stored, byte[] name, boolean idAsText, boolean isMetadata) {
        Event event = stored.event();
        this.stored = stored;
        this.name = name;
        idText = (idAsText ? event.id().toString() : "").getBytes(UTF_8);
        type = event.type().getBytes(UTF_8);
        contentType = event.json() ? JSON : BINARY;
        created = Long.toString(stored.timeMillis() * Wire.TICKS_A_MILLISECOND).getBytes(UTF_8);
        halvesBytes =
                number(event.id().getMostSignificantBits()) + number(event.id().getLeastSignificantBits());
        idBytes = field(idAsText ? idText.length : halvesBytes);
        storedBytes = field(idBytes)
                + field(name.length)
                + number(stored.position())
                + field(property(TYPE, type))
                + field(property(CONTENT_TYPE, contentType))
                + field(property(CREATED, created))
                + content(event.metadata())
                + content(event.data());
        // The Node.js client takes the revision of metadata from there.
        globalPosition = isMetadata ? stored.position() : 0;
        foundBytes = field(storedBytes) + computeInt64Size(Found.GLOBAL_POSITION_FIELD_NUMBER, globalPosition);
    }

    /** Each with its prefix, as {@link io.streamlift.kurrent.grpc.Call#sendFramed} takes them. */
    static byte[] of(Source source, List<StoredEvent> events) {
        byte[] name = source.name().toByteArray();
        boolean isMetadata = Metadata.isKeptIn(source.stream());
        List<EventFrames> frames = events.stream()
                .map(event -> new EventFrames(event, name, source.idsAsText(), isMetadata))
                .toList();
        byte[] bytes = new byte
                [frames.stream()
                        .mapToInt(frame -> PREFIX_BYTES + field(frame.foundBytes))
                        .sum()];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        try {
            for (EventFrames frame : frames) {
                frame.write(out);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        out.checkNoSpaceLeft();
        return bytes;
    }

    private void write(CodedOutputStream out) throws IOException {
        out.writeRawByte((byte) 0);
        out.writeFixed32NoTag(Integer.reverseBytes(field(foundBytes)));
        begin(out, ReadAnswer.FOUND_FIELD_NUMBER, foundBytes);
        begin(out, Found.EVENT_FIELD_NUMBER, storedBytes);
        writeId(out, stored.event().id());
        out.writeByteArray(Stored.STREAM_FIELD_NUMBER, name);
        writeNumber(out, Stored.POSITION_FIELD_NUMBER, stored.position());
        writeProperty(out, TYPE, type);
        writeProperty(out, CONTENT_TYPE, contentType);
        writeProperty(out, CREATED, created);
        writeContent(out, Stored.METADATA_FIELD_NUMBER, stored.event().metadata());
        writeContent(out, Stored.DATA_FIELD_NUMBER, stored.event().data());
        out.writeInt64(Found.GLOBAL_POSITION_FIELD_NUMBER, globalPosition);
    }

    private void writeId(CodedOutputStream out, UUID id) throws IOException {
        begin(out, Stored.ID_FIELD_NUMBER, idBytes);
        if (idText.length > 0) {
            out.writeByteArray(Id.TEXT_FIELD_NUMBER, idText);
        } else {
            begin(out, Id.HALVES_FIELD_NUMBER, halvesBytes);
            writeNumber(out, Id.Halves.HIGH_FIELD_NUMBER, id.getMostSignificantBits());
            writeNumber(out, Id.Halves.LOW_FIELD_NUMBER, id.getLeastSignificantBits());
        }
    }

    private static void writeProperty(CodedOutputStream out, byte[] key, byte[] value) throws IOException {
        begin(out, Stored.PROPERTIES_FIELD_NUMBER, property(key, value));
        out.writeByteArray(KEY, key);
        out.writeByteArray(VALUE, value);
    }

    /** Like empty content, a 0 is left out. */
    private static void writeNumber(CodedOutputStream out, int field, long number) throws IOException {
        if (number != 0) {
            out.writeInt64(field, number);
        }
    }

    private static void writeContent(CodedOutputStream out, int field, byte[] content) throws IOException {
        if (content.length > 0) {
            out.writeByteArray(field, content);
        }
    }

    private static void begin(CodedOutputStream out, int field, int length) throws IOException {
        out.writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        out.writeUInt32NoTag(length);
    }

    /** The size of a field with that much in it. Every tag here takes one byte. */
    private static int field(int length) {
        return 1 + computeUInt32SizeNoTag(length) + length;
    }

    private static int property(byte[] key, byte[] value) {
        return field(key.length) + field(value.length);
    }

    private static int number(long number) {
        return number == 0 ? 0 : computeInt64Size(1, number);
    }

    private static int content(byte[] content) {
        return content.length == 0 ? 0 : field(content.length);
    }
}
