package io.streamlift.client;

import io.streamlift.client.core.ClientCore;
import io.streamlift.client.core.Consent;
import io.streamlift.client.nio.IoLoop;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** One I/O thread with its core, and the bound on what may be waiting for it. A stream always takes the same lane. */
final class Lane {
    /** Roughly what a request holds on the heap besides its events. */
    private static final int REQUEST_BYTES = 256;

    /** Starts an operation on the core, which gives its final answer to the callback. */
    interface Operation {
        void start(ClientCore core, long timeoutMillis, Consumer<Response> answer);
    }

    final IoLoop loop;
    final StartLookups startLookups = new StartLookups();

    private final int capacityBytes;
    private final Semaphore room;

    Lane(ClientOptions options, Map<String, String> localAddresses, int index) {
        capacityBytes = options.maxBytesInFlight() / options.connectionsPerNode();
        room = new Semaphore(capacityBytes);
        loop = new IoLoop(
                "streamlift-client-" + index,
                2L * capacityBytes + Limits.MAX_FRAME_BYTES,
                options.credentials().tls(),
                options.credentials().token(),
                localAddresses,
                transport -> new ClientCore(
                        transport,
                        options.seeds(),
                        options.maxRoutes() / options.connectionsPerNode(),
                        ThreadLocalRandom.current().nextLong()));
    }

    /**
     * Runs the operation if there is room for it, and completes with its answer as {@code meaning} reads it.
     *
     * @param mayWait whether to wait for room, up to the timeout; an I/O thread never does
     */
    <T> CompletableFuture<T> call(
            int payloadBytes,
            long timeoutMillis,
            boolean mayWait,
            Consent consent,
            long user,
            Operation operation,
            Function<Response, T> meaning) {
        CompletableFuture<T> result = new CompletableFuture<>();
        int bytes = Math.min(capacityBytes, REQUEST_BYTES + payloadBytes);
        long leftMillis = room.tryAcquire(bytes) ? timeoutMillis : mayWait ? awaitRoom(bytes, timeoutMillis) : 0;
        if (leftMillis == 0) {
            String reason = "the client has reached its bound of " + capacityBytes + " bytes in flight";
            complete(result, new Response.Failure(0, ErrorCode.REFUSED, reason), meaning);
        } else {
            loop.execute(core -> {
                core.setPatient(mayWait);
                core.setConsent(consent);
                core.setUser(user);
                operation.start(core, leftMillis, answer -> {
                    room.release(bytes);
                    complete(result, answer, meaning);
                });
                // The feed starts calls of its own on this core.
                core.setPatient(false);
                core.setConsent(Consent.ALWAYS);
                core.setUser(0);
            });
        }
        return result;
    }

    /** Returns the time that is left, or 0 if the room was not had. */
    private long awaitRoom(int bytes, long timeoutMillis) {
        long startNanos = System.nanoTime();
        try {
            if (!IoLoop.isLoopThread() && room.tryAcquire(bytes, timeoutMillis, TimeUnit.MILLISECONDS)) {
                return Math.max(1, timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return 0;
    }

    private static <T> void complete(CompletableFuture<T> result, Response answer, Function<Response, T> meaning) {
        try {
            result.complete(meaning.apply(answer));
        } catch (StreamliftException e) {
            result.completeExceptionally(e);
        }
    }
}
