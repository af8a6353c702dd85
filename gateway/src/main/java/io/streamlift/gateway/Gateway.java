package io.streamlift.gateway;

import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.Denial;
import io.streamlift.protocol.registry.AdminRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The one point at which a node admits HTTP requests and gRPC calls. Neither API has any other way to reach the cluster. */
public final class Gateway {
    private final Authenticator gate;
    private final Supplier<StreamliftClient> client;
    private final BooleanSupplier serving;

    /** What an admitted request works with. The client has every right, so the caller must be asked before each use of it. */
    public final class Pass {
        private final Caller caller;

        private Pass(Caller caller) {
            this.caller = caller;
        }

        public Caller caller() {
            return caller;
        }

        /** The first request of all starts the client, so this is best asked on the thread that does the work. */
        public StreamliftClient client() {
            return caller.equals(Caller.UNLIMITED) ? client.get() : ClientHooks.onBehalfOf(client.get(), caller);
        }
    }

    /** {@code client} gives a client of this node's cluster, the same each time. It is asked only for a request that has been admitted. */
    public Gateway(Authenticator gate, Supplier<StreamliftClient> client, BooleanSupplier serving) {
        this.gate = gate;
        this.client = client;
        this.serving = serving;
    }

    /**
     * Admits a request that needs the cluster. The result may complete later, on any thread, and fails with {@link Denial}.
     *
     * @throws Denial as {@link #requireServing} does
     */
    public CompletableFuture<Pass> admit(String token) {
        requireServing();
        return identify(token).thenApply(caller -> new Pass(caller));
    }

    /** For what the node answers by itself, and for charging a connection to its caller. Fails with {@link Denial}. */
    public CompletableFuture<Caller> identify(String token) {
        return gate.identify(token);
    }

    /** Runs an admitted caller's listing once there is room for it. It is charged as the native port charges for a request like that. */
    public <T> CompletableFuture<T> list(
            Caller caller, AdminRequest like, Executor thread, Supplier<CompletableFuture<T>> listing) {
        return new ListingTurn<>(gate, caller, like, thread, listing).take();
    }

    public boolean isServing() {
        return serving.getAsBoolean();
    }

    /** Throws {@link Denial} while the node is starting or stopping. */
    public void requireServing() {
        if (!isServing()) {
            throw Denial.refused("this node is starting or stopping");
        }
    }
}
