package io.streamlift.gateway.sharing;

import io.streamlift.client.StreamliftException;
import io.streamlift.client.SubscriptionListener;

/** Hears one tail, as a {@link SubscriptionListener} does. It is called under a lock that all tails share, so it should only queue work. */
public interface TailListener {
    /** {@code start} is how another tail would take this one's place. It resumes unless it lies beyond the stream's end. */
    void onOpen(TailStart start);

    /** Whether that start is to name the event before it, which may take a read. */
    default boolean wantsCheckedStart() {
        return false;
    }

    default void onSkip(long to) {}

    default void onTruncated(long firstKept) {}

    /** The batch counts against the reader's backlog until it is {@linkplain TailReader#taken taken}. */
    void onEvents(SharedBatch batch);

    void onError(StreamliftException error);
}
