package io.streamlift.backup.run;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.client.Admin;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.registry.Timeline;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests of all threads of a transfer, by a token bucket and a {@link Window}. The bucket's rate is fixed, or steered by a
 * {@link RateController}.
 */
public final class Pacer implements AutoCloseable {
    /** What a request is charged besides its events, since loading an idle stream costs a node more than sending it. */
    private static final int REQUEST_BYTES = 2 << 10;

    private static final double BURST_SECONDS = 0.005;
    private static final long MAX_PARK_NANOS = 100_000_000;
    private static final int BASELINE_SECONDS = 30;
    private static final long POLL_MILLIS = 500;
    private static final int MAX_ATTEMPTS = 4;

    /** A page may be six times its estimate, and is copied as it is decoded and compressed. */
    private final Window window =
            new Window(Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32));

    /** Waiters queue here, and only the first looks at the bucket, so each sees the debts of the reads before it. */
    private final ReentrantLock queue = new ReentrantLock(true);

    private final ScheduledExecutorService steering =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    private final double capBytesPerSecond;
    private volatile @Nullable Thread firstWaiter;
    private double rate;
    private double debtBytes;
    private long refilledNanos = System.nanoTime();
    private long usedBytes;
    private long observedNanos = refilledNanos;
    private long observedEndMillis;

    private Pacer(long capBytesPerSecond) {
        this.capBytesPerSecond = capBytesPerSecond == 0 ? Long.MAX_VALUE : capBytesPerSecond;
        rate = this.capBytesPerSecond;
    }

    /** A cap of 0 is none. */
    public static Pacer fixed(long capBytesPerSecond) {
        return new Pacer(capBytesPerSecond);
    }

    /** Slows down when the cluster's appends do. Their latency is told only to the cluster's admin. */
    public static Pacer sparingAppends(Admin cluster, long capBytesPerSecond) {
        Timeline before = await(cluster.activity(BASELINE_SECONDS));
        RateController controller =
                new RateController(Math.max(1, before.loads().size()), before.points());
        Pacer pacer = new Pacer(capBytesPerSecond);
        pacer.rate = Math.min(pacer.rate, controller.rate());
        pacer.observedEndMillis = before.nowMillis();
        // While the registry does not answer, the rate stays as it is.
        Runnable poll = () -> cluster.activity(2)
                .thenAccept(recent -> pacer.steer(controller, recent))
                .exceptionally(_ -> null)
                .join();
        var _ = pacer.steering.scheduleWithFixedDelay(poll, 3 * POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
        return pacer;
    }

    /** Makes a request that carries no events, in its turn. It must be safe to repeat. */
    public <T> T ask(Supplier<CompletableFuture<T>> request) {
        return repeatedIfCrowdedOut(() -> {
            awaitTurn(0);
            return await(request.get());
        });
    }

    /** The same for one that carries or fetches events. It is charged the estimate beforehand, and the difference afterwards. */
    public <T> T transfer(int estimatedBytes, Supplier<CompletableFuture<T>> request, ToIntFunction<T> actualBytes) {
        return repeatedIfCrowdedOut(() -> {
            awaitTurn(estimatedBytes);
            long inFlight = window.enter(estimatedBytes);
            try {
                long sentNanos = System.nanoTime();
                T answer = await(request.get());
                window.answered(estimatedBytes, inFlight, System.nanoTime() - sentNanos);
                int excess = actualBytes.applyAsInt(answer) - estimatedBytes;
                charge(excess);
                if (excess < 0) {
                    LockSupport.unpark(firstWaiter);
                }
                return answer;
            } finally {
                window.leave(estimatedBytes);
            }
        });
    }

    /** A request that ran out of time while others were answered slowly says nothing about its node. */
    private <T> T repeatedIfCrowdedOut(Supplier<T> request) {
        for (int attempt = 1; ; attempt++) {
            long slowBefore = window.slowAnswers();
            try {
                return request.get();
            } catch (StreamliftException e) {
                boolean timedOut = e.code() == ErrorCode.REFUSED || e.code() == ErrorCode.UNKNOWN;
                if (!timedOut || window.slowAnswers() == slowBefore || attempt == MAX_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    private void awaitTurn(int eventBytes) {
        int bytes = REQUEST_BYTES + eventBytes;
        // A fair lock costs a thread switch for each request, so it is taken only to wait.
        if (!queue.isLocked() && tryCharge(bytes) == 0) {
            return;
        }
        queue.lock();
        try {
            firstWaiter = Thread.currentThread();
            for (long nanos = tryCharge(bytes); nanos > 0; nanos = tryCharge(bytes)) {
                LockSupport.parkNanos(Math.min(nanos, MAX_PARK_NANOS));
            }
        } finally {
            queue.unlock();
        }
    }

    @Override
    public void close() {
        steering.shutdownNow();
    }

    private synchronized void charge(int bytes) {
        debtBytes += bytes;
        usedBytes += bytes;
    }

    /** Returns 0 if it has charged the bytes, and otherwise the nanoseconds until the bucket is out of debt. */
    private synchronized long tryCharge(int bytes) {
        long now = System.nanoTime();
        debtBytes = Math.max(-BURST_SECONDS * rate, debtBytes - rate * (now - refilledNanos) / 1e9);
        refilledNanos = now;
        long waitNanos = (long) (1e9 * Math.max(0, debtBytes) / rate);
        if (waitNanos == 0) {
            charge(bytes);
        }
        return waitNanos;
    }

    private synchronized void steer(RateController controller, Timeline recent) {
        if (!recent.points().isEmpty() && recent.points().getLast().endMillis() != observedEndMillis) {
            long now = System.nanoTime();
            controller.observe(recent.points().getLast(), 1e9 * usedBytes / (now - observedNanos));
            rate = Math.min(capBytesPerSecond, controller.rate());
            observedEndMillis = recent.points().getLast().endMillis();
            observedNanos = now;
            usedBytes = 0;
        }
    }
}
