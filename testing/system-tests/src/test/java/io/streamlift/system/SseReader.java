package io.streamlift.system;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Takes server-sent events from the lines of an answer. It reads only when asked, so it can stand for a slow reader. */
final class SseReader implements AutoCloseable {
    private final Stream<String> body;
    private final Iterator<String> lines;

    record Message(String event, String id, JsonNode data) {
        String stream() {
            return data.path("stream").asString("");
        }

        /** Its name and stream, and its error or else its id. */
        @Override
        public String toString() {
            return (event + " " + stream() + " " + data.path("error").asString(id)).strip();
        }
    }

    SseReader(Stream<String> body) {
        this.body = body;
        lines = body.iterator();
    }

    /** The next message that has data. */
    Message next() {
        Map<String, String> fields = new HashMap<>();
        for (String line = lines.next(); !line.isEmpty() || !fields.containsKey("data"); line = lines.next()) {
            String[] parts = line.split(": ", 2);
            fields.put(parts[0], parts[parts.length - 1]);
        }
        return new Message(
                fields.getOrDefault("event", "message"),
                fields.getOrDefault("id", ""),
                JsonMapper.shared().readTree(fields.get("data")));
    }

    @Override
    public void close() {
        body.close();
    }
}
