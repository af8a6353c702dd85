package io.streamlift.server.loop;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * One thread that works in turns: read the sockets, run the tasks that were waiting, then write once to each socket
 * that has output. Tasks given during a turn wait for the next, so batches grow by themselves under load.
 *
 * <p>Netty's own task queue would not do: it keeps running newly added tasks, for up to a second, before it reads again.
 * The queue here is bounded by those who fill it: sockets stop being read while loops are behind.
 */
public final class Loop implements Executor {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final List<Runnable> turn = new ArrayList<>();
    private final Set<Channel> unflushed = new LinkedHashSet<>();
    private final Linger linger;
    private final Turns thread;

    public Loop(String name) {
        this(name, () -> -1);
    }

    /** {@code machineExcess} tells how much too busy the machine is, as {@link MachineLoad} does. */
    public Loop(String name, DoubleSupplier machineExcess) {
        linger = new Linger(machineExcess);
        thread = new Turns(name);
        thread.execute(() -> {}); // Netty starts the thread on its first task.
    }

    /** Any thread. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        thread.wake();
    }

    /** Any thread. */
    public void schedule(long delayMillis, Runnable task) {
        var _ = thread.schedule(() -> tasks.add(task), delayMillis, TimeUnit.MILLISECONDS);
    }

    public void repeat(long periodMillis, Runnable task) {
        schedule(periodMillis, () -> {
            task.run();
            repeat(periodMillis, task);
        });
    }

    /** Flushes one of this loop's channels at the end of the turn. Only on the loop. */
    public void flushSoon(Channel channel) {
        unflushed.add(channel);
    }

    public boolean isCurrent() {
        return thread.inEventLoop();
    }

    /** For registering channels. */
    public EventLoop eventLoop() {
        return thread;
    }

    /** Closes its channels and ends its thread. */
    public void close() {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private void finishTurn() {
        runWaiting();
        // Among those that they gave is the one that hands over the turn's output.
        runWaiting();
        if (!unflushed.isEmpty()) {
            // A flush can call back, and ask for another.
            Channel[] channels = unflushed.toArray(new Channel[0]);
            unflushed.clear();
            for (Channel channel : channels) {
                channel.flush();
            }
        }
    }

    private void runWaiting() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            turn.add(task);
        }
        turn.forEach(Runnable::run);
        turn.clear();
    }

    private final class Turns extends SingleThreadIoEventLoop {
        Turns(String name) {
            super(null, new DefaultThreadFactory(name, true), Sockets.ioHandlers());
        }

        void wake() {
            if (!inEventLoop()) {
                wakeup(false);
            }
        }

        @Override
        protected boolean hasTasks() {
            return super.hasTasks() || !tasks.isEmpty() || !unflushed.isEmpty();
        }

        @Override
        protected boolean runAllTasks(long timeoutNanos) {
            long beganNanos = System.nanoTime();
            boolean ran = super.runAllTasks(timeoutNanos);
            try {
                finishTurn();
            } catch (RuntimeException | Error broken) {
                Halt.now("a task failed on " + Thread.currentThread().getName(), broken);
            }
            linger.afterWork(beganNanos);
            return ran;
        }
    }
}
