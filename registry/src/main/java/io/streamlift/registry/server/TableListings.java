package io.streamlift.registry.server;

import io.netty.channel.Channel;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.registry.wire.Call;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Holds back one connection's calls that {@linkplain AdminRequest#listsTable list a table}. One of each kind runs at a time, and only
 * once the caller has read what it was sent, so their answers never pile up. It runs on the connection's loop.
 */
final class TableListings {
    private final Channel channel;
    private final Map<Class<?>, Line> lines = new HashMap<>();

    TableListings(Channel channel) {
        this.channel = channel;
    }

    /** The future that {@code serve} returns must complete on the loop, once the answer is written. */
    void serveInTurn(Call call, Supplier<CompletableFuture<?>> serve) {
        Call asked = call instanceof Call.Relay relay ? relay.ask() : call;
        if (asked instanceof Call.Ask ask && ask.request() instanceof AdminRequest request && request.listsTable()) {
            Line line = lines.computeIfAbsent(request.getClass(), _ -> new Line());
            line.waiting.add(serve);
            line.advance();
        } else {
            var _ = serve.get();
        }
    }

    void resume() {
        lines.values().forEach(Line::advance);
    }

    private final class Line {
        private final Queue<Supplier<CompletableFuture<?>>> waiting = new ArrayDeque<>();
        private boolean running;

        void advance() {
            if (!running && !waiting.isEmpty() && channel.isWritable()) {
                running = true;
                var _ = waiting.remove().get().whenComplete((_, _) -> {
                    running = false;
                    advance();
                });
            }
        }
    }
}
