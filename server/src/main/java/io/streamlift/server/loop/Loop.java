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
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * One thread that works in turns: read the sockets, run the tasks that were waiting, then write once to each socket
 * that has output. Tasks given during a turn wait for the next, so batches grow by themselves under load.
 *
 * <p>Netty's own task queue would not do: it keeps running newly added tasks, for up to a second, before it reads again.
 * The queue here is bounded by those who fill it: sockets stop being read while loops are behind.
 */
public final class Loop implements Executor {
    /** About what parking oversleeps by. */
    private static final long SLACK_NANOS = 60_000;

    /** Spare work gets this long after each turn: a few packets. That is also how long input may have to wait for it. */
    private static final long LEAST_SPARE_NANOS = 80_000;

    /** After a long turn it gets that turn's length divided by this, so that a full loop does not starve it. */
    private static final int TURN_PER_SPARE_TIME = 4;

    /** Work that no request waits for. It is done in slices between turns. */
    public interface SpareWork {
        /** Does one step, and more until that time. Says whether more is due at once. Otherwise it is asked again after the next turn. */
        boolean runUntil(long endNanos);
    }

    public final LoopCounters counters = new LoopCounters();

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final List<Runnable> turn = new ArrayList<>();
    private final Set<Channel> unflushed = new LinkedHashSet<>();
    private final LongSupplier spacingNanos;
    private final Turns thread;
    private long turnBeganNanos = System.nanoTime();
    private SpareWork spareWork = _ -> false;
    private boolean isSpareWorkDue;
    private boolean isShortOfTime;

    public Loop(String name) {
        this(name, () -> 0);
    }

    /** {@code spacingNanos} tells how long after one turn has begun the next may. See {@link Linger}. */
    public Loop(String name, LongSupplier spacingNanos) {
        this.spacingNanos = spacingNanos;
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

    /** Names the loop's one kind of spare work. Any thread. */
    public void doInSpareTime(SpareWork work) {
        execute(() -> spareWork = work);
    }

    /** Says whether spare work should be kept to the least. Only on the loop. */
    public void setShortOfTime(boolean isShort) {
        isShortOfTime = isShort;
    }

    public boolean isShortOfTime() {
        return isShortOfTime;
    }

    /** Flushes one of this loop's channels at the end of the turn. Only on the loop. */
    public void flushSoon(Channel channel) {
        unflushed.add(channel);
    }

    /** Notes that a socket probably has more input than one turn reads. The next turn is then not put off. Only on the channel's loop. */
    public static void noteInputLeft(Channel channel) {
        if (channel.eventLoop() instanceof Turns turns) {
            turns.inputLeft = true;
        }
    }

    /** How far apart its turns are now kept. Any thread. */
    public long spacingNanos() {
        return spacingNanos.getAsLong();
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
        long beganNanos = System.nanoTime();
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
        long nowNanos = System.nanoTime();
        long shareNanos = Math.max(LEAST_SPARE_NANOS, (nowNanos - beganNanos) / TURN_PER_SPARE_TIME);
        isSpareWorkDue = spareWork.runUntil(nowNanos + Math.max(shareNanos, restNanos(nowNanos)));
    }

    private long restNanos(long nowNanos) {
        return turnBeganNanos + spacingNanos.getAsLong() - SLACK_NANOS - nowNanos;
    }

    /** The loop does not poll meanwhile, so nobody pays for waking it. */
    private void awaitNextTurn(boolean inputLeft) {
        long restNanos = restNanos(System.nanoTime());
        if (restNanos > 0 && !inputLeft) {
            LockSupport.parkNanos(restNanos);
        }
        turnBeganNanos = System.nanoTime();
    }

    private void runWaiting() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            turn.add(task);
        }
        turn.forEach(Runnable::run);
        turn.clear();
    }

    private final class Turns extends SingleThreadIoEventLoop {
        private boolean inputLeft;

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
            return super.hasTasks() || !tasks.isEmpty() || !unflushed.isEmpty() || isSpareWorkDue;
        }

        @Override
        protected boolean runAllTasks(long timeoutNanos) {
            boolean ran = super.runAllTasks(timeoutNanos);
            try {
                finishTurn();
            } catch (RuntimeException | Error broken) {
                Halt.now("a task failed on " + Thread.currentThread().getName(), broken);
            }
            counters.turns.increment();
            awaitNextTurn(inputLeft);
            inputLeft = false;
            return ran;
        }
    }
}
