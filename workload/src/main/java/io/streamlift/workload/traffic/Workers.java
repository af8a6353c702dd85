package io.streamlift.workload.traffic;

import java.util.PrimitiveIterator;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Goes through streams with many virtual threads, which is deep pipelining in straight-line code. */
final class Workers {
    private Workers() {}

    /** Returns when all are done. After an exception no more are begun, and the first is thrown. */
    static void forEach(IntStream streams, int workers, IntConsumer work) {
        PrimitiveIterator.OfInt remaining = streams.iterator();
        AtomicReference<RuntimeException> failure = new AtomicReference<>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < workers; i++) {
                threads.execute(() -> {
                    try {
                        for (int next = take(remaining); next >= 0 && failure.get() == null; next = take(remaining)) {
                            work.accept(next);
                        }
                    } catch (RuntimeException e) {
                        failure.compareAndSet(null, e);
                    }
                });
            }
        }
        RuntimeException first = failure.get();
        if (first != null) {
            throw first;
        }
    }

    private static int take(PrimitiveIterator.OfInt streams) {
        synchronized (streams) {
            return streams.hasNext() ? streams.nextInt() : -1;
        }
    }
}
