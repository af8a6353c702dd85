package io.streamlift.kurrent;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.MetadataAccess;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read of a stream's metadata, whose latest revision shows the limits that are in force. Another API or a default may have set them,
 * and a caller that adds a field and sets the rest back must not change them.
 */
record MetadataRead(StreamliftClient client, String stream, long from, int limit, boolean backward) {
    private static final long NO_REVISION = -1;

    CompletableFuture<List<StoredEvent>> run() {
        return client.metadata(stream)
                .read(from, limit, backward)
                .thenApply(page -> page.stream().map(MetadataRead::asMade).toList())
                .thenCompose(page -> page.isEmpty() && !backward && from > 0
                        ? completedFuture(page)
                        : limitsInForce(client, stream).thenCompose(limits -> show(limits, page)));
    }

    /** A revision as it was set. One that a change of limits made shows those in its data. */
    static StoredEvent asMade(StoredEvent revision) {
        Event event = revision.event();
        StreamMetadata.NewLimits limits = StreamMetadata.newLimitsIn(event);
        if (limits == null) {
            return revision;
        }
        byte[] data = requireNonNullElse(
                Metadata.withLimits(event.data(), limits.maxAgeMillis(), limits.maxCount()), event.data());
        return new StoredEvent(
                revision.position(),
                revision.timeMillis(),
                new Event(event.id(), event.type(), new byte[0], data, event.json()));
    }

    /** Whether that revision, as it was made, shows those limits. */
    static boolean shows(Event revision, Retention limits) {
        StreamMetadata.NewLimits own = StreamMetadata.newLimitsIn(revision);
        return own != null
                ? own.equals(new StreamMetadata.NewLimits(limits.maxAgeMillis(), limits.maxCount()))
                : Metadata.withLimits(revision.data(), limits.maxAgeMillis(), limits.maxCount()) == null;
    }

    /** The interim revision that shows those limits, or null if that one shows them. */
    private static @Nullable StoredEvent withLimits(StoredEvent revision, Retention limits) {
        Event event = revision.event();
        byte[] data = Metadata.withLimits(event.data(), limits.maxAgeMillis(), limits.maxCount());
        return data == null || limits.deleted()
                ? null
                : new StoredEvent(
                        MetadataAccess.interimRevision(revision.position() + 1, limits),
                        revision.timeMillis(),
                        new Event(event.id(), event.type(), event.metadata(), data, event.json()));
    }

    private static CompletableFuture<Retention> limitsInForce(StreamliftClient client, String stream) {
        return client.admin()
                .send(new AdminRequest.Describe(StreamName.of(stream)), RegistryReply.Records.class)
                .thenApply(reply -> reply.records().getFirst().retention());
    }

    private CompletableFuture<List<StoredEvent>> show(Retention limits, List<StoredEvent> page) {
        List<StoredEvent> shown =
                new ArrayList<>(page.isEmpty() ? List.of(new StoredEvent(NO_REVISION, 0, StreamMetadata.BLANK)) : page);
        int index = backward ? 0 : shown.size() - 1;
        StoredEvent newest = shown.get(index);
        StoredEvent corrected = withLimits(newest, limits);
        if (corrected == null) {
            return completedFuture(page);
        }
        shown.set(index, corrected);
        // The limits belong to that revision only if no other has been set since.
        return Metadata.kept(client, stream).thenCompose(revisions -> {
            if (revisions.nextPosition() - 1 == newest.position()) {
                return completedFuture(shown);
            }
            boolean missedIt = backward ? from == StreamliftClient.END : page.isEmpty();
            return missedIt ? run() : completedFuture(page);
        });
    }
}
