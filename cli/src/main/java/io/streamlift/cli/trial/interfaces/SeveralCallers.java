package io.streamlift.cli.trial.interfaces;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Callers that share the work. One alone is too slow to fill the servers' batches, since it does most of its work on one thread. */
final class SeveralCallers implements Api {
    static final int COUNT = 6;

    private final List<Api> callers;

    SeveralCallers(Supplier<Api> connect) {
        callers = Stream.generate(connect).limit(COUNT).toList();
    }

    @Override
    public CompletableFuture<?> append(String stream, String json) {
        return any().append(stream, json);
    }

    @Override
    public CompletableFuture<List<Long>> read(String stream, long from, int limit) {
        return any().read(stream, from, limit);
    }

    @Override
    public CompletableFuture<?> follow(List<String> streams, ObjLongConsumer<String> listener) {
        return any().follow(streams, listener);
    }

    @Override
    public void close() {
        callers.forEach(Api::close);
    }

    private Api any() {
        return callers.get(ThreadLocalRandom.current().nextInt(COUNT));
    }
}
