package io.streamlift.server.http;

import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The body of a request to append. The size of each event is for the client to check. */
record AppendBody(long expected, List<Event> events) {
    static AppendBody parse(byte[] body) {
        return Json.parse(body, in -> {
            long expected = StreamliftClient.ANY_POSITION;
            List<Event> events = List.of();
            in.beginObject("the body");
            for (String field = in.nextField(); field != null; field = in.nextField()) {
                switch (field) {
                    case "expected_position" -> expected = in.number(0, Limits.MAX_POSITION);
                    case "events" -> events = eventsIn(in);
                    default -> throw in.unknownField();
                }
            }
            return new AppendBody(expected, events);
        });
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
