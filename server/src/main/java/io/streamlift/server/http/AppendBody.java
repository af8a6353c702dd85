package io.streamlift.server.http;

import io.streamlift.client.AppendResult;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** The body of a request to append. The size of each event is for the client to check. */
record AppendBody(long expected, List<Event> events) {
    /** An item of a batch. */
    record Named(String stream, AppendBody body) {}

    static AppendBody parse(byte[] body) {
        return Json.parse(body, in -> read(in, false).body());
    }

    static Named readNamed(JsonInput in) {
        Named append = read(in, true);
        if (append.stream().isEmpty()) {
            throw ApiException.malformed("each item of appends needs a stream");
        }
        return append;
    }

    /** Writes the fields of a success, and throws {@link ApiException} for any other result. */
    Consumer<JsonGenerator> answerTo(AppendResult result) {
        return switch (result) {
            case AppendResult.Appended(long first, long next) ->
                out -> {
                    out.writeNumberProperty("first_position", first);
                    out.writeNumberProperty("next_position", next);
                };
            case AppendResult.WrongPosition(long next) -> throw ApiException.wrongPosition(expected, next);
            case AppendResult.Refused(String reason) -> throw ApiException.refused(reason);
            case AppendResult.Unknown(String reason) -> throw ApiException.unknown(reason, events);
            case AppendResult.Denied(String reason) -> throw ApiException.forbidden(reason);
            case AppendResult.Deleted(String reason) -> throw ApiException.deleted(reason);
            case AppendResult.Lost(String reason) -> throw ApiException.lost(reason);
            case AppendResult.Invalid(String reason, boolean tooLarge) ->
                throw tooLarge ? ApiException.tooLarge(reason) : ApiException.malformed(reason);
        };
    }

    private static Named read(JsonInput in, boolean isNamed) {
        String stream = "";
        long expected = StreamliftClient.ANY_POSITION;
        List<Event> events = List.of();
        in.beginObject(isNamed ? "each item of appends" : "the body");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            switch (field) {
                case "expected_position" -> expected = in.number(0, Limits.MAX_POSITION);
                case "events" -> events = eventsIn(in);
                case String name when isNamed && name.equals("stream") -> stream = in.streamName();
                default -> throw in.unknownField();
            }
        }
        return new Named(stream, new AppendBody(expected, events));
    }

    /** Stops at the limit of an append. A body holds six times as many tiny events, and each takes ten times its text. */
    private static List<Event> eventsIn(JsonInput in) {
        AtomicLong bytes = new AtomicLong();
        return in.list(Integer.MAX_VALUE, item -> {
            Event event = EventJson.read(item);
            int size = EventBlock.HEADER_BYTES + event.type().length() + event.metadata().length + event.data().length;
            if (bytes.addAndGet(size) > Limits.MAX_APPEND_BYTES) {
                throw ApiException.tooLarge("an append takes " + Limits.MAX_APPEND_BYTES + " bytes at most");
            }
            return event;
        });
    }
}
