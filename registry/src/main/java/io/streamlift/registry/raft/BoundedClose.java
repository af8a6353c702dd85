package io.streamlift.registry.raft;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Closes something on a thread of its own, so that the caller can give up on a close that hangs. */
final class BoundedClose {
    private BoundedClose() {}

    static void within(Duration limit, String what, Closeable closeable) throws IOException {
        CompletableFuture<Void> closed = new CompletableFuture<>();
        Thread.ofPlatform().name("registry-close").daemon().start(() -> {
            try {
                closeable.close();
                closed.complete(null);
            } catch (IOException | RuntimeException e) {
                closed.completeExceptionally(e);
            }
        });
        try {
            // An interrupt does not end the wait, since the caller goes on to reuse the directory.
            closed.orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS).join();
        } catch (CompletionException e) {
            String how = e.getCause() instanceof TimeoutException
                    ? " within " + limit.toSeconds() + " s"
                    : ": " + e.getCause();
            throw new IOException(what + " did not close" + how + ". Start this member again", e);
        }
    }
}
