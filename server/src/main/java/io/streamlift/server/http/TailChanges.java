package io.streamlift.server.http;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.sharing.TailStart;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The body of a request that opens or changes a {@link TailSet}. Streams are dropped first, so one that is in both lists starts again. */
record TailChanges(List<Add> add, List<String> drop) {
    static final int MAX_STREAMS = 10_000;

    /** A key lets a set follow one stream several times. It has the form of a stream's name. */
    record Add(String stream, @Nullable String key, TailStart start) {
        /** What the tail is called in its set. */
        String name() {
            return key == null ? stream : key;
        }
    }

    static TailChanges parse(byte[] body, boolean mayDrop) {
        return Json.parse(body, in -> {
            List<Add> add = List.of();
            List<String> drop = List.of();
            in.beginObject("the body");
            for (String field = in.nextField(); field != null; field = in.nextField()) {
                if (field.equals("add")) {
                    add = in.list(MAX_STREAMS, TailChanges::readAdd);
                } else if (field.equals("drop") && mayDrop) {
                    drop = in.list(MAX_STREAMS, JsonInput::streamName);
                } else {
                    throw in.unknownField();
                }
            }
            requireDistinct(add);
            return new TailChanges(add, drop);
        });
    }

    private static Add readAdd(JsonInput in) {
        String stream = null;
        String key = null;
        TailStart start = null;
        in.beginObject("each item of add");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            switch (field) {
                case "stream" -> stream = in.streamName();
                case "key" -> key = in.streamName();
                case "from" -> start = once(start, TailStart.at(position(in)));
                case "after" -> start = once(start, EventId.after(field, in.string()));
                default -> throw in.unknownField();
            }
        }
        if (stream == null) {
            throw ApiException.malformed("each item of add needs a stream");
        }
        return new Add(stream, key, start == null ? TailStart.at(0) : start);
    }

    private static long position(JsonInput in) {
        return in.isString("end") ? StreamliftClient.END : in.number(0, Long.MAX_VALUE);
    }

    private static TailStart once(@Nullable TailStart earlier, TailStart start) {
        if (earlier != null) {
            throw ApiException.malformed("a tail takes from or after, not both");
        }
        return start;
    }

    /** One of the two starts would be ignored. */
    private static void requireDistinct(List<Add> add) {
        Set<String> seen = new HashSet<>();
        for (Add each : add) {
            if (!seen.add(each.name())) {
                throw ApiException.malformed(
                        "the " + (each.key == null ? "stream" : "key") + " '" + each.name() + "' is added twice");
            }
        }
    }
}
