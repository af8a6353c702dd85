package io.streamlift.feed.core;

import io.streamlift.client.core.ClientCore;
import io.streamlift.protocol.stream.Event;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * What a collector or a worker needs of whoever runs it.
 *
 * @param guard runs, at once, whatever the client or the application calls back
 */
public record Driver(ClientCore client, LongSupplier clockMillis, RandomGenerator random, Timer timer, Executor guard) {
    /** How often the owner must call a collector's or a worker's {@code tick}. */
    public static final long TICK_MILLIS = 50;

    /** Runs tasks later, on the client's thread. */
    public interface Timer {
        void after(long millis, Runnable task);
    }

    public Driver(ClientCore client, LongSupplier clockMillis, RandomGenerator random, Timer timer) {
        this(client, clockMillis, random, timer, Runnable::run);
    }

    Driver guardedBy(Executor own) {
        return new Driver(
                client, clockMillis, random, (millis, task) -> timer.after(millis, () -> own.execute(task)), own);
    }

    <T> Consumer<T> guarded(Consumer<T> callback) {
        return value -> guard.execute(() -> callback.accept(value));
    }

    long nowMillis() {
        return clockMillis.getAsLong();
    }

    Event event(String type, byte[] data) {
        return new Event(new UUID(random.nextLong(), random.nextLong()), type, new byte[0], data, false);
    }

    /** An id for the owner of leases, or for a group's incarnation. It is positive. */
    long newOwner() {
        return random.nextLong(1, Long.MAX_VALUE);
    }
}
