package io.streamlift.registry.server;

import io.netty.channel.Channel;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Holds back one connection's calls that {@linkplain AdminRequest#listsTable list a table}. One of each kind runs at a time, and equal
 * ones that arrive meanwhile share the next run. An answer is sent only once the caller has read the last, so they never pile up.
 * It runs on the connection's loop.
 */
final class TableListings {
    private record Waiter(Call call, Consumer<Answer> send) {}

    private final Channel channel;
    private final Function<Call, CompletableFuture<Answer>> service;
    private final Map<Class<?>, Line> lines = new HashMap<>();

    TableListings(Channel channel, Function<Call, CompletableFuture<Answer>> service) {
        this.channel = channel;
        this.service = service;
    }

    /** Any other call is served at once. */
    void serveInTurn(Call call, Consumer<Answer> send) {
        Call asked = call instanceof Call.Relay relay ? relay.ask() : call;
        if (asked instanceof Call.Ask ask && ask.request() instanceof AdminRequest request && request.listsTable()) {
            Line line = lines.computeIfAbsent(request.getClass(), _ -> new Line());
            line.waiting.computeIfAbsent(request, _ -> new ArrayList<>()).add(new Waiter(call, send));
            line.advance();
        } else {
            var _ = service.apply(call).thenAcceptAsync(send, channel.eventLoop());
        }
    }

    void resume() {
        lines.values().forEach(Line::advance);
    }

    private final class Line {
        private final SequencedMap<AdminRequest, List<Waiter>> waiting = new LinkedHashMap<>();
        private final Queue<Runnable> unsent = new ArrayDeque<>();
        private boolean running;

        void advance() {
            while (!unsent.isEmpty() && channel.isWritable()) {
                unsent.remove().run();
            }
            if (!running && !waiting.isEmpty() && channel.isWritable()) {
                run(waiting.pollFirstEntry().getValue());
            }
        }

        /** The last call is the one that has seen most of the registry. */
        private void run(List<Waiter> equal) {
            running = true;
            var _ = service.apply(equal.getLast().call)
                    .whenCompleteAsync(
                            (answer, failure) -> {
                                running = false;
                                if (failure == null) {
                                    equal.forEach(waiter -> unsent.add(() -> waiter.send.accept(answer)));
                                }
                                advance();
                            },
                            channel.eventLoop());
        }
    }
}
