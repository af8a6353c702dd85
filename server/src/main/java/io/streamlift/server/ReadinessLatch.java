package io.streamlift.server;

import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.MissedLeaders;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.server.loop.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Whether this node has been ready since it started: proven, caught up and in reach of its peers, so that a rolling restart may go on
 * to the next. Only its peers know what it lacks, so it asks the registry, which has their reports. It stays ready afterwards, or a
 * load balancer would drop every node during an outage of the registry.
 */
final class ReadinessLatch {
    private static final long FIRST_PAUSE_MILLIS = 250;
    private static final long LONGEST_PAUSE_MILLIS = 5_000;

    private final Loop loop;
    private final Function<RegistryRequest, CompletableFuture<RegistryReply>> registry;
    private volatile boolean ready;

    ReadinessLatch(Loop loop, Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        this.loop = loop;
        this.registry = registry;
    }

    /** Call this once the node has booted, which makes the registry forget what its last process reported. */
    void start(int node, Consumer<MissedLeaders> catchUp) {
        ask(node, catchUp, FIRST_PAUSE_MILLIS);
    }

    boolean isReady() {
        return ready;
    }

    private void ask(int node, Consumer<MissedLeaders> catchUp, long pauseMillis) {
        var _ = registry.apply(new NodeRequest.CheckReady(node))
                .thenAcceptAsync(
                        reply -> {
                            if (reply instanceof MissedLeaders missed) {
                                catchUp.accept(missed);
                            }
                            ready = reply instanceof RegistryReply.Done;
                            if (!ready) {
                                long nextMillis = Math.min(pauseMillis + pauseMillis / 8, LONGEST_PAUSE_MILLIS);
                                loop.schedule(pauseMillis, () -> ask(node, catchUp, nextMillis));
                            }
                        },
                        loop);
    }
}
