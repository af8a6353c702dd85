package io.streamlift.feed.core;

import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.Response;

/** The application's side of a {@link GroupWorker}. It is called on the core's thread, and must not block or throw. */
public interface Handler {
    void handle(FeedItem item, Receipt receipt);

    /** The group exists in every partition, so P10 covers every append that begins from now on. */
    void groupExists();

    /** The worker has stopped for good. */
    void failed(Response.Failure failure);

    /** The worker's own code has thrown. It has stopped for good, and has saved nothing since. */
    default void broke(RuntimeException cause) {
        throw cause;
    }
}
