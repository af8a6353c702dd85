package io.streamlift.backup;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamMetadata;
import org.jspecify.annotations.Nullable;

/** One stream of a cluster, as a transfer reads it. Every method waits, and may throw {@link io.streamlift.client.StreamliftException}. */
interface StreamSource {
    /** Metadata, and the epoch of the record that was stored with it. */
    record Described(@Nullable StreamMetadata metadata, int epoch) {}

    Response.Surveyed survey();

    Described metadata();

    /** One page of at most that many events. If the first are gone, it begins at the first that is kept. */
    Response.Page read(long from, int limit, int estimatedBytes);
}
