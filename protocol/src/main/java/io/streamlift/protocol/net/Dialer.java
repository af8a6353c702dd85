package io.streamlift.protocol.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Connects to a {@code host:port} without blocking, for every kind of socket. As in Happy Eyeballs (RFC 8305), each address of the host
 * gets a short head start before the next is tried beside it, and the first to connect wins. While none answers, the host is looked
 * up again, since a server that has been replaced leaves an address that swallows packets.
 *
 * @param <C> a connection
 */
public final class Dialer<C> {
    private static final long HEAD_START_MILLIS = 250;

    /** One kind of socket. Its methods are called on the loop. */
    public interface Connector<C> {
        /** Starts to connect. The result must complete on the loop, and cancelling it must close the socket. */
        CompletableFuture<C> connect(InetSocketAddress address);
    }

    private final InetSocketAddress target;
    private final Executor loop;
    private final Connector<C> connector;
    private final Function<String, CompletableFuture<List<InetAddress>>> resolver;
    private final CompletableFuture<C> result = new CompletableFuture<>();
    private final Set<InetAddress> known = new HashSet<>();
    private final Queue<InetAddress> untried = new ArrayDeque<>();
    private final List<CompletableFuture<C>> connecting = new ArrayList<>();
    private boolean lookingUp;

    private Dialer(
            InetSocketAddress target,
            Executor loop,
            Connector<C> connector,
            Function<String, CompletableFuture<List<InetAddress>>> resolver) {
        this.target = target;
        this.loop = loop;
        this.connector = connector;
        this.resolver = resolver;
    }

    /**
     * Call this on the loop. The result completes there, and fails once every address has. There is no timeout: the caller
     * cancels the result, also on the loop, when it has waited long enough.
     */
    public static <C> CompletableFuture<C> dial(String address, Executor loop, Connector<C> connector) {
        return dial(address, loop, connector, Addresses::lookUp);
    }

    static <C> CompletableFuture<C> dial(
            String address,
            Executor loop,
            Connector<C> connector,
            Function<String, CompletableFuture<List<InetAddress>>> resolver) {
        try {
            return new Dialer<>(Addresses.parse(address), loop, connector, resolver).start();
        } catch (IllegalArgumentException malformed) {
            return CompletableFuture.failedFuture(malformed);
        }
    }

    private CompletableFuture<C> start() {
        var unused = result.whenComplete(
                (connection, failure) -> List.copyOf(connecting).forEach(loser -> loser.cancel(false)));
        tick();
        return result;
    }

    private void tick() {
        if (result.isDone()) {
            return;
        }
        if (!untried.isEmpty()) {
            connectNext();
        } else if (!lookingUp) {
            lookingUp = true;
            var unused = resolver.apply(target.getHostString()).whenCompleteAsync(this::lookedUp, loop);
        }
        CompletableFuture.delayedExecutor(HEAD_START_MILLIS, TimeUnit.MILLISECONDS, loop)
                .execute(this::tick);
    }

    private void lookedUp(@Nullable List<InetAddress> addresses, @Nullable Throwable failure) {
        lookingUp = false;
        if (addresses != null) {
            List<InetAddress> added = new ArrayList<>(addresses);
            added.removeIf(address -> !known.add(address));
            // In a fixed order, an address that accepts connections and then refuses to serve would win every time.
            Collections.shuffle(added, ThreadLocalRandom.current());
            untried.addAll(added);
        }
        goOn(failure);
    }

    private void connectNext() {
        CompletableFuture<C> attempt = connector.connect(new InetSocketAddress(untried.remove(), target.getPort()));
        connecting.add(attempt);
        var unused = attempt.whenComplete((connection, failure) -> {
            connecting.removeIf(CompletableFuture::isDone);
            if (failure == null) {
                result.complete(connection);
            } else {
                goOn(failure);
            }
        });
    }

    private void goOn(@Nullable Throwable failure) {
        if (!result.isDone() && !untried.isEmpty()) {
            connectNext();
        } else if (failure != null && connecting.isEmpty()) {
            result.completeExceptionally(failure);
        }
    }
}
