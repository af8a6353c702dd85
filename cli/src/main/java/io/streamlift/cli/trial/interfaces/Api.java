package io.streamlift.cli.trial.interfaces;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/** One interface of a cluster. Its calls go to the nodes in turn, and their futures fail unless the answer is a success. */
interface Api extends AutoCloseable {
    CompletableFuture<?> append(String stream, String json);

    /** The positions of the events that were read. */
    CompletableFuture<List<Long>> read(String stream, long from, int limit);

    /** Completes once all are open, at their ends. The listener is given the stream and the position of each event. */
    CompletableFuture<?> follow(List<String> streams, ObjLongConsumer<String> listener);

    @Override
    void close();
}
