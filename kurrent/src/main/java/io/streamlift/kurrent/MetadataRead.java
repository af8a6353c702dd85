package io.streamlift.kurrent;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * A read of a stream's metadata, whose latest revision shows the limits that are in force. Another API or a default may have set them,
 * and a caller that adds a field and sets the rest back must not change them.
 */
record MetadataRead(StreamliftClient client, String stream, long from, int limit, boolean backward) {
    /** The revision that shows the limits of a stream without metadata. A set that expects it expects no stream, which is right. */
    static final long NEVER_SET = -1;

    private static final StoredEvent BLANK = new StoredEvent(
            NEVER_SET, 0, new Event(new UUID(0, 0), "$metadata", new byte[0], new byte[] {'{', '}'}, true));

    CompletableFuture<List<StoredEvent>> run() {
        return client.metadata(stream)
                .read(from, limit, backward)
                .thenCompose(page -> page.isEmpty() && !backward && from > 0
                        ? completedFuture(page)
                        : limitsInForce().thenCompose(limits -> show(limits, page)));
    }

    private CompletableFuture<Retention> limitsInForce() {
        return client.admin()
                .send(new AdminRequest.Describe(StreamName.of(stream)), RegistryReply.Records.class)
                .thenApply(reply -> reply.records().getFirst().retention());
    }

    private CompletableFuture<List<StoredEvent>> show(Retention limits, List<StoredEvent> page) {
        List<StoredEvent> shown = new ArrayList<>(page.isEmpty() ? List.of(BLANK) : page);
        int index = backward ? 0 : shown.size() - 1;
        StoredEvent newest = shown.get(index);
        Event event = newest.event();
        byte[] data = Metadata.withLimits(event.data(), limits);
        if (data == null || limits.deleted()) {
            return completedFuture(page);
        }
        shown.set(
                index,
                new StoredEvent(
                        newest.position(),
                        newest.timeMillis(),
                        new Event(event.id(), event.type(), event.metadata(), data, event.json())));
        // The limits belong to that revision only if no other has been set since.
        return client.metadata(stream).get().thenCompose(latest -> {
            long revision = latest.map(StoredEvent::position).orElse(NEVER_SET);
            if (revision == newest.position()) {
                return completedFuture(shown);
            }
            boolean missedIt = backward ? from == StreamliftClient.END : page.isEmpty();
            return missedIt ? run() : completedFuture(page);
        });
    }
}
