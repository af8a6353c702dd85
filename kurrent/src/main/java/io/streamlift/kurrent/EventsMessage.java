package io.streamlift.kurrent;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/**
 * A message of an append, which is parsed a piece at a time. Parsed whole, its events, their properties or its unknown
 * fields could take a hundred times its bytes, before any limit was looked at.
 */
final class EventsMessage {
    /** Stock clients send five, two of them properties. */
    private static final int MAX_EVENT_FIELDS = 100;

    private static final int MAX_ID_BYTES = 128;

    /** Far more than any valid target. */
    private static final int MAX_REST_BYTES = 32 << 10;

    private final byte[] encoded;
    private final int eventTag;
    private boolean hasEvents;
    private boolean isRestTooLarge;

    EventsMessage(byte[] encoded, int eventsField) {
        this.encoded = encoded;
        this.eventTag = tagOf(eventsField);
    }

    /** The message without its events, whose parts must not be kept: they may hold unknown fields. */
    <T> T rest(Parser<T> parser) throws InvalidProtocolBufferException {
        T rest = restThatFits(parser);
        if (isRestTooLarge) {
            throw restTooLarge();
        }
        return rest;
    }

    /** The same, for a call with other appends. It leaves out fields for which there is no room, and the message then spoils its draft. */
    <T> T restThatFits(Parser<T> parser) throws InvalidProtocolBufferException {
        ByteArrayOutputStream rest = new ByteArrayOutputStream();
        CodedInputStream in = CodedInputStream.newInstance(encoded);
        try {
            for (int start = 0; !in.isAtEnd(); start = in.getTotalBytesRead()) {
                int tag = in.readTag();
                skip(in, tag);
                if (tag == eventTag) {
                    hasEvents = true;
                } else if (rest.size() + in.getTotalBytesRead() - start > MAX_REST_BYTES) {
                    isRestTooLarge = true;
                } else {
                    rest.write(encoded, start, in.getTotalBytesRead() - start);
                }
            }
        } catch (IOException e) {
            throw new InvalidProtocolBufferException(e);
        }
        return parser.parseFrom(rest.toByteArray());
    }

    private static Problem restTooLarge() {
        return Problem.malformed("beside its events, a message takes " + MAX_REST_BYTES + " bytes at most");
    }

    /** Known once {@link #rest} has been called. */
    boolean hasEvents() {
        return hasEvents;
    }

    /** Adds the events one by one, until the draft takes no more. */
    void addEventsTo(Draft draft) throws InvalidProtocolBufferException {
        if (isRestTooLarge && draft.takesMore()) {
            draft.spoil(restTooLarge());
        }
        CodedInputStream in = CodedInputStream.newInstance(encoded);
        try {
            while (!in.isAtEnd() && draft.takesMore()) {
                int tag = in.readTag();
                if (tag != eventTag) {
                    skip(in, tag);
                    continue;
                }
                int length = in.readRawVarint32();
                int start = in.getTotalBytesRead();
                in.skipRawBytes(length);
                addEvent(draft, start, length);
            }
        } catch (IOException e) {
            throw new InvalidProtocolBufferException(e);
        }
    }

    /** A fault inside an event, such as a type that is not UTF-8, leaves the rest of the call readable. */
    private void addEvent(Draft draft, int start, int length) {
        try {
            if (length > Limits.MAX_APPEND_BYTES) {
                draft.spoil(Draft.tooLarge());
            } else if (!isPlain(start, length)) {
                draft.spoil(Problem.malformed(
                        "an event has a UUID, no groups, and " + MAX_EVENT_FIELDS + " fields at most"));
            } else {
                draft.add(NewEvent.parser().parseFrom(encoded, start, length));
            }
        } catch (IOException e) {
            draft.spoil(Problem.malformed("an event cannot be read: " + e.getMessage()));
        }
    }

    /** Whether an event is sure to take little more than its bytes once it is parsed. */
    private boolean isPlain(int start, int length) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(encoded, start, length);
        for (int fields = 0; !in.isAtEnd(); fields++) {
            int before = in.getTotalBytesRead();
            int tag = in.readTag();
            skip(in, tag);
            if (fields == MAX_EVENT_FIELDS
                    || WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP
                    || (tag == tagOf(NewEvent.ID_FIELD_NUMBER) && in.getTotalBytesRead() - before > MAX_ID_BYTES)) {
                return false;
            }
        }
        return true;
    }

    private static void skip(CodedInputStream in, int tag) throws IOException {
        if (!in.skipField(tag)) {
            throw new InvalidProtocolBufferException("a group ends that never began");
        }
    }

    private static int tagOf(int field) {
        return field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }
}
