package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.InternalStreams;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The registry's records under a prefix, in name order, fetched a page at a time. It has only the streams of applications. */
public final class Listing {
    private Listing() {}

    /** Whether neither a feed nor a mirror keeps the stream for itself. No other is backed up, exported or mirrored. */
    public static boolean isOfApplications(StreamName stream) {
        return !InternalStreams.contains(stream);
    }

    static Stream<StreamEntry> under(StreamliftClient client, String prefix) {
        return Stream.iterate(
                        Optional.of(page(client, prefix, null)),
                        Optional::isPresent,
                        page -> page.map(RegistryReply.Streams::resumeAfter).map(after -> page(client, prefix, after)))
                .flatMap(page -> page.orElseThrow().streams().stream())
                .filter(entry -> isOfApplications(entry.stream()));
    }

    private static RegistryReply.Streams page(StreamliftClient client, String prefix, @Nullable StreamName after) {
        var request = new AdminRequest.ListByPrefix(prefix, after, AdminRequest.ListByPrefix.MAX_LIMIT, true);
        return await(client.admin().send(request, RegistryReply.Streams.class));
    }
}
