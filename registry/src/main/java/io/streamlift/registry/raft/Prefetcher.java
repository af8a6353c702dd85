package io.streamlift.registry.raft;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.command.Pipeline;
import io.streamlift.registry.table.ReadAhead;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a command and reads its rows while Raft commits it, so that the one thread which applies commands does neither. That thread
 * does the work itself for a command that was not expected, or that no other thread has begun.
 */
final class Prefetcher {
    /** A smaller command is not worth waking a thread for. */
    private static final int MIN_BYTES = 1024;

    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);

    /** {@code rows} is null if the state was closed at the time. */
    record Prepared(Command command, @Nullable ReadAhead rows) {}

    private record Expected(ByteString bytes, FutureTask<Prepared> task) {}

    private final LiveState state;
    private final Deque<Expected> expected = new ArrayDeque<>();

    /** They end when they have been idle for a while, so nothing needs closing. */
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(Pipeline.MOST_EXPECTED),
            Thread.ofPlatform().name("registry-fetch-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    Prefetcher(LiveState state) {
        this.state = state;
        threads.allowCoreThreadTimeOut(true);
    }

    static boolean takes(ByteString command) {
        return command.size() >= MIN_BYTES;
    }

    /** Takes a command that is about to enter the log, and may never be committed. Any thread. */
    void expect(ByteString bytes) {
        if (!takes(bytes)) {
            return;
        }
        FutureTask<Prepared> task = new FutureTask<>(() -> prepare(bytes));
        synchronized (this) {
            if (expected.size() == Pipeline.MOST_EXPECTED) {
                expected.remove().task().cancel(false);
            }
            expected.add(new Expected(bytes, task));
        }
        threads.execute(task);
    }

    /** For the command that is to be applied next. */
    Prepared take(ByteString bytes) {
        FutureTask<Prepared> task = find(bytes);
        try {
            if (task != null) {
                task.run();
                return task.get();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException e) {
            // If it fails again, it does so on the thread whose failure stops the member.
        }
        return prepare(bytes);
    }

    /** Those before it were sent twice, or have been cut from the log. */
    private synchronized @Nullable FutureTask<Prepared> find(ByteString bytes) {
        if (expected.stream().noneMatch(each -> each.bytes().equals(bytes))) {
            return null;
        }
        while (!expected.element().bytes().equals(bytes)) {
            expected.remove().task().cancel(false);
        }
        return expected.remove().task();
    }

    private Prepared prepare(ByteString bytes) {
        Command command = Command.read(new WireReader(bytes.toByteArray()));
        return new Prepared(command, state.readAhead(command).orElse(null));
    }
}
