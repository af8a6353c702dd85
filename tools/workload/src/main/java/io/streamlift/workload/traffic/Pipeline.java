package io.streamlift.workload.traffic;

import io.streamlift.client.StreamliftClient;
import java.util.Arrays;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Goes through streams, thousands at a time, on the clients' own threads. A virtual thread for each was easier to read,
 * but its wake-ups were most of the cost of preloading (journal/workload-runner.md).
 */
final class Pipeline {
    /** In place of the position of a next step. */
    static final long DONE = -1;

    private static final int BYTES_IN_FLIGHT = 64 << 20;
    private static final int BATCH_STREAMS = 256;
    private static final int BATCH_BYTES = 1 << 20;

    /** All that is to be done for one stream. It must not block. */
    interface Work {
        CompletableFuture<?> start(StreamliftClient client, int stream);
    }

    private final Connections connections;
    private final int leastBytes;
    private final Work work;
    private final Semaphore room = new Semaphore(BYTES_IN_FLIGHT);
    private final AtomicReference<Throwable> failure = new AtomicReference<>();

    private Pipeline(Connections connections, int mostStreams, Work work) {
        this.connections = connections;
        this.leastBytes = BYTES_IN_FLIGHT / mostStreams;
        this.work = work;
    }

    /**
     * Returns when all are done. After a failure no more are begun, and the first is thrown.
     *
     * @param mostStreams how many may be under way
     * @param bytes about how much a stream's work has in flight at a time
     */
    static void forEach(
            Connections connections, IntStream streams, int mostStreams, IntToLongFunction bytes, Work work) {
        new Pipeline(connections, mostStreams, work).run(streams.iterator(), bytes);
    }

    /**
     * Takes a step from that position, and another from the position that it gives, until one gives {@link #DONE}.
     * Composing the steps instead would leave a chain of futures as long as the stream.
     */
    static CompletableFuture<?> repeat(long from, LongFunction<CompletableFuture<Long>> step) {
        CompletableFuture<?> done = new CompletableFuture<>();
        take(from, step, done);
        return done;
    }

    private static void take(long from, LongFunction<CompletableFuture<Long>> step, CompletableFuture<?> done) {
        var _ = step.apply(from)
                .thenAccept(next -> {
                    if (next == DONE) {
                        done.complete(null);
                    } else {
                        take(next, step, done);
                    }
                })
                .exceptionally(error -> {
                    done.completeExceptionally(error);
                    return null;
                });
    }

    private void run(PrimitiveIterator.OfInt remaining, IntToLongFunction bytes) {
        for (int turn = 0; remaining.hasNext() && failure.get() == null; turn++) {
            int[] streams = new int[BATCH_STREAMS];
            int[] charges = new int[BATCH_STREAMS];
            int count = 0;
            int total = 0;
            for (; count < BATCH_STREAMS && total < BATCH_BYTES && remaining.hasNext(); count++) {
                streams[count] = remaining.nextInt();
                charges[count] = Math.clamp(bytes.applyAsLong(streams[count]), leastBytes, BYTES_IN_FLIGHT / 2);
                total += charges[count];
            }
            room.acquireUninterruptibly(total);
            start(connections.writer(turn), Arrays.copyOf(streams, count), charges);
        }
        room.acquireUninterruptibly(BYTES_IN_FLIGHT);
        Throwable first = failure.get();
        if (first != null) {
            throw first instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(first);
        }
    }

    private void start(StreamliftClient client, int[] streams, int[] charges) {
        StreamliftClient patient = client.waitingForRoom();
        var _ = client.batch(() -> {
            for (int i = 0; i < streams.length; i++) {
                int charge = charges[i];
                try {
                    var _ = work.start(patient, streams[i]).whenComplete((_, error) -> end(charge, error));
                } catch (RuntimeException | Error e) {
                    end(charge, e);
                }
            }
        });
    }

    private void end(int charge, @Nullable Throwable error) {
        if (error != null) {
            failure.compareAndSet(null, error instanceof CompletionException ? error.getCause() : error);
        }
        room.release(charge);
    }
}
