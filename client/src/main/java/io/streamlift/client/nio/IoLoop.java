package io.streamlift.client.nio;

import io.streamlift.client.core.ClientCore;
import io.streamlift.client.core.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A thread that owns one {@link ClientCore} and its sockets. Each turn it reads what has arrived, runs what other
 * threads have handed over, and sends the result. So an idle client sends at once, and a busy one batches whatever
 * gathered during the last turn, with no timer for either.
 */
public final class IoLoop {
    private static final System.Logger LOG = System.getLogger(IoLoop.class.getName());

    /** Keeps a flood of new calls from holding up the answers to old ones. */
    private static final int TASKS_PER_TURN = 4_096;

    /** Callers bound what they put here, by the bytes they may have in flight. */
    private final Queue<Consumer<ClientCore>> tasks = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean asleep = new AtomicBoolean();
    private final Selector selector;
    private final Sockets sockets;
    private final ClientCore core;
    private final Thread thread;
    private volatile boolean stopping;
    private volatile boolean ended;

    // Touched only on the loop.
    private boolean inBatch;
    private int tasksRun;

    /**
     * Makes the loop, to be {@link #start}ed.
     *
     * @param maxBacklogBytes a connection with more than this waiting to be written is broken off
     * @param tls null to speak in the clear
     * @param token sent in each greeting, or empty
     * @param localAddresses what to dial in place of some addresses
     */
    public IoLoop(
            String name,
            long maxBacklogBytes,
            @Nullable SSLContext tls,
            String token,
            Map<String, String> localAddresses,
            Function<Transport, ClientCore> newCore) {
        try {
            selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        sockets = new Sockets(
                selector, task -> execute(ignored -> task.run()), maxBacklogBytes, tls, token, localAddresses);
        core = newCore.apply(sockets);
        thread = new LoopThread(this::run, name);
    }

    /** Whether the calling thread is any client's loop, which must never wait. */
    public static boolean isLoopThread() {
        return Thread.currentThread() instanceof LoopThread;
    }

    public void start() {
        thread.start();
    }

    /** Runs the task on the loop, in order. After {@link #stop} it still runs, and finds the core closed. */
    public void execute(Consumer<ClientCore> task) {
        if (thread.equals(Thread.currentThread()) && inBatch) {
            tasksRun++;
            task.accept(core);
            return;
        }
        tasks.add(task);
        if (ended) {
            drainAfterEnd();
        } else if (asleep.get() && asleep.compareAndSet(true, false)) {
            selector.wakeup();
        }
    }

    /** Runs the work on the loop, in order, and every task that it hands to this loop at once, as a part of it. */
    public void executeBatch(Runnable work) {
        execute(ignored -> {
            boolean nested = inBatch;
            inBatch = true;
            try {
                work.run();
            } finally {
                inBatch = nested;
            }
        });
    }

    /** Closes the core. Unless called on a loop, returns once every callback has been given its answer. */
    public void stop() {
        stopping = true;
        selector.wakeup();
        try {
            if (!isLoopThread()) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void run() {
        try (selector) {
            try {
                while (!stopping) {
                    turn();
                }
            } finally {
                core.close();
            }
        } catch (IOException e) {
            LOG.log(System.Logger.Level.ERROR, "the client's selector failed, so the client is closed", e);
        } finally {
            ended = true;
            drainAfterEnd();
        }
    }

    private void turn() throws IOException {
        runTasks(TASKS_PER_TURN);
        sockets.keepAliveIfDue();
        long waitMillis = core.poll() - sockets.nowMillis();
        // A callback may have set the flag, and the selector would then never wait again.
        Thread.interrupted();
        // Set before looking at the queue: whoever adds a task after that look will see it, and wake us.
        asleep.set(true);
        if (tasks.isEmpty() && waitMillis > 0) {
            selector.select(this::ready, waitMillis);
        } else {
            asleep.set(false);
            selector.selectNow(this::ready);
        }
        asleep.set(false);
    }

    private void ready(SelectionKey key) {
        asleep.set(false);
        if (key.attachment() instanceof Socket socket) {
            socket.ready();
        } else {
            ((PendingSocket) key.attachment()).ready();
        }
    }

    private void runTasks(int limit) {
        for (tasksRun = 0; tasksRun < limit; tasksRun++) {
            Consumer<ClientCore> task = tasks.poll();
            if (task == null) {
                return;
            }
            task.accept(core);
        }
    }

    private synchronized void drainAfterEnd() {
        runTasks(Integer.MAX_VALUE);
    }

    private static final class LoopThread extends Thread {
        LoopThread(Runnable body, String name) {
            super(body, name);
            setDaemon(true);
        }
    }
}
