package io.streamlift.server.http;

import io.streamlift.feed.item.FeedItem;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** An item of the feed as a server-sent event that has yet to get its number. */
record FeedItemText(String kind, byte[] json) {
    static FeedItemText of(FeedItem item) {
        return switch (item) {
            case FeedItem.Events(String stream, var events) ->
                of("events", stream, out -> Json.objects(out, "events", events, EventJson::write));
            case FeedItem.Skipped(String stream, long from, long toExclusive) ->
                of("skipped", stream, out -> {
                    out.writeNumberProperty("from", from);
                    out.writeNumberProperty("to_exclusive", toExclusive);
                });
            case FeedItem.Truncated(String stream, long firstKept) ->
                of("truncated", stream, out -> out.writeNumberProperty("first_kept", firstKept));
            case FeedItem.Deleted(String stream) -> of("deleted", stream, _ -> {});
            case FeedItem.Recovered(String stream, int epoch, long cut) ->
                of("recovered", stream, out -> {
                    out.writeNumberProperty("recovery_epoch", epoch);
                    out.writeNumberProperty("cut", cut);
                });
            case FeedItem.FellBehind(int partition) ->
                new FeedItemText("fell_behind", Json.object(out -> out.writeNumberProperty("partition", partition)));
            case FeedItem.Vouched(int count) ->
                new FeedItemText("vouched", Json.object(out -> out.writeNumberProperty("count", count)));
        };
    }

    private static FeedItemText of(String kind, String stream, Consumer<JsonGenerator> details) {
        return new FeedItemText(kind, Json.object(out -> {
            out.writeStringProperty("stream", stream);
            details.accept(out);
        }));
    }

    byte[] message(long number) {
        return SseText.message("event: " + kind + "\nid: " + number, json);
    }
}
