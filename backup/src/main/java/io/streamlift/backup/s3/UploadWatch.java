package io.streamlift.backup.s3;

import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import software.amazon.awssdk.core.sync.RequestBody;

/** Ends one upload if its body stops leaving. A write to a socket has no timeout, but on a virtual thread an interrupt ends it. */
final class UploadWatch {
    private volatile long movedNanos = System.nanoTime();

    private UploadWatch() {}

    /** Throws what the upload threw, or {@link IllegalStateException} once it has stood still for that long. */
    static <T> T run(byte[] bytes, Duration patience, Function<RequestBody, T> upload) {
        UploadWatch watch = new UploadWatch();
        FutureTask<T> task = new FutureTask<>(() -> upload.apply(watch.bodyOf(bytes)));
        Thread.ofVirtual().name("upload").start(task);
        try {
            return watch.await(task, patience);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw (RuntimeException) e.getCause();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the upload was interrupted", e);
        } finally {
            task.cancel(true);
        }
    }

    private <T> T await(FutureTask<T> task, Duration patience) throws ExecutionException, InterruptedException {
        while (true) {
            long seenNanos = movedNanos;
            try {
                return task.get(seenNanos + patience.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                if (movedNanos == seenNanos) {
                    throw new IllegalStateException("an upload has stood still for " + patience.toSeconds() + " s", e);
                }
            }
        }
    }

    private RequestBody bodyOf(byte[] bytes) {
        return RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(bytes) {
                    @Override
                    public synchronized int read(byte[] into, int offset, int length) {
                        movedNanos = System.nanoTime();
                        return super.read(into, offset, length);
                    }
                },
                bytes.length,
                "application/octet-stream");
    }
}
