package io.streamlift.compare.drive;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A running cluster with its clients, ready for the streams of one workload. Closing it deletes its data. */
public interface Store extends AutoCloseable {
    /** Writes the beginning of a stream's history. */
    CompletableFuture<?> load(int stream, List<Event> events);

    /** Completes with the event's position in its stream. It may wait for room. A stream's appends come from one lane. */
    CompletableFuture<Long> append(int lane, int stream, Event event);

    /** Takes every stream to this factor, and returns when every new copy is whole and takes part in acknowledging. */
    void grow(int factor);

    /** Shows every stored event, each stream's in order, from any threads. */
    void readBack(Reader reader);

    /** User and system time of every server process, those that keep the metadata included. */
    double cpuSeconds();

    @Override
    void close();

    /** Takes what {@link #readBack} finds. */
    interface Reader {
        void event(int stream, StoredEvent event);
    }
}
