package io.streamlift.client;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of one read, with what the stream's leader said of its ends. Like {@link ClientHooks}, it is no part of the API for
 * applications.
 *
 * @param sizeBytes as they were sent. An erased event keeps its size there
 * @param cutShort whether it has fewer events than the limit, and has not reached an end of the stream
 * @param bounds the stream's when the read began, or null if its leader is of an earlier release or could not tell
 */
public record ReadPage(List<StoredEvent> events, int sizeBytes, boolean cutShort, Response.@Nullable Bounds bounds) {
    static ReadPage of(Response answer, int limit, boolean backward, int maxBytes) {
        Response.Page page = Answers.expect(Response.Page.class, answer);
        Response.Bounds bounds = page.bounds();
        int count = page.events().count();
        int sizeBytes = page.events().sizeBytes();
        boolean goesOn = bounds == null ? sizeBytes >= maxBytes : bounds.countBeyond(page, backward) > 0;
        return new ReadPage(Answers.toEvents(page, backward), sizeBytes, count > 0 && count < limit && goesOn, bounds);
    }
}
