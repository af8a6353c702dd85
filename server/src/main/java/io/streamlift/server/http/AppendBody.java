package io.streamlift.server.http;

import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.Event;
import java.util.List;

/** The body of a request to append. Sizes are for the client to check. */
record AppendBody(long expected, List<Event> events) {
    static AppendBody parse(byte[] body) {
        return Json.parse(body, in -> {
            long expected = StreamliftClient.ANY_POSITION;
            List<Event> events = List.of();
            in.beginObject("the body");
            for (String field = in.nextField(); field != null; field = in.nextField()) {
                switch (field) {
                    case "expected_position" -> expected = in.number(0, Limits.MAX_POSITION);
                    case "events" -> events = in.list(EventJson::read);
                    default -> throw in.unknownField();
                }
            }
            return new AppendBody(expected, events);
        });
    }
}
