package io.streamlift.workload.measure;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes samples from any thread for the price of four array writes, and files them on a thread of its own, so that
 * the threads that send and receive never wait for a histogram.
 */
public final class Recorder implements AutoCloseable {
    private static final long NANOS_PER_SECOND = 1_000_000_000L;
    private static final long PERIOD_NANOS = 20_000_000;
    private static final int BATCH_SAMPLES = 2048;

    /** 512 MiB. Beyond it, samples are filed without waiting to learn which streams a fault has touched. */
    private static final int MAX_HELD_BATCHES = 8192;

    private static final int MAX_QUEUED_BATCHES = 4096;
    private static final Sample[] SAMPLES = Sample.values();

    private final List<Window> windows = new CopyOnWriteArrayList<>();
    private final List<Exposure> exposures = new CopyOnWriteArrayList<>();
    private final Factors factors = new Factors();
    private final List<Inbox> inboxes = new CopyOnWriteArrayList<>();
    private final Queue<long[]> batches = new ArrayBlockingQueue<>(MAX_QUEUED_BATCHES);
    private final Deque<long[]> awaitingExposure = new ArrayDeque<>();
    private final List<Operations> timeline = new ArrayList<>();
    private final Thread thread = Thread.ofPlatform().name("recorder").daemon().unstarted(this::run);
    private final ThreadLocal<Inbox> inbox = ThreadLocal.withInitial(this::newInbox);
    private Operations recent = Operations.none();
    private volatile boolean closed;

    /** One thread's samples. Its lock is contended only for the moment in which the recorder empties it. */
    private final class Inbox {
        private final long[] words = new long[4 * BATCH_SAMPLES];
        private int used;

        void add(Sample sample, int stream, long scheduledAt, long finishedAt, long latency) {
            long[] full;
            synchronized (this) {
                words[used++] = (long) stream << Integer.SIZE | sample.ordinal();
                words[used++] = scheduledAt;
                words[used++] = finishedAt;
                words[used++] = latency;
                if (used < words.length) {
                    return;
                }
                full = take();
            }
            // A dropped sample would flatter the store. Waiting shows up as the runner's own lag.
            while (!batches.offer(full) && !closed) {
                LockSupport.parkNanos(PERIOD_NANOS);
            }
        }

        synchronized long[] take() {
            long[] batch = Arrays.copyOf(words, used);
            used = 0;
            return batch;
        }
    }

    public static Recorder start() {
        Recorder recorder = new Recorder();
        recorder.thread.start();
        return recorder;
    }

    private Recorder() {}

    public void watch(Window window) {
        windows.add(window);
    }

    public void watch(Exposure exposure) {
        exposures.add(exposure);
    }

    public Factors factors() {
        return factors;
    }

    public void answered(Sample sample, int stream, long scheduledAt, long now) {
        inbox.get().add(sample, stream, scheduledAt, now, Math.max(0, now - scheduledAt));
    }

    public void failed(Sample sample, int stream, long scheduledAt, long now) {
        inbox.get().add(sample, stream, scheduledAt, now, Latencies.FAILED);
    }

    /** What has been filed since the last call, for a live display. */
    public synchronized Operations takeRecent() {
        Operations taken = recent;
        recent = Operations.none();
        return taken;
    }

    /** The operations of each second, by scheduled time. To be read only once the recorder is closed. */
    public List<Operations> timeline() {
        return timeline;
    }

    /** Files what is left. */
    @Override
    public void close() {
        closed = true;
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Inbox newInbox() {
        Inbox created = new Inbox();
        inboxes.add(created);
        return created;
    }

    private void run() {
        for (boolean last = false; !last; ) {
            LockSupport.parkNanos(PERIOD_NANOS);
            last = closed;
            inboxes.forEach(each -> file(each.take()));
            for (int left = batches.size(); left > 0; left--) {
                file(batches.remove());
            }
            boolean known = last || exposures.stream().allMatch(Exposure::isKnown);
            while (awaitingExposure.size() > (known ? 0 : MAX_HELD_BATCHES)) {
                fileExposure(awaitingExposure.remove());
            }
        }
        exposures.forEach(Exposure::finish);
    }

    private synchronized void file(long[] batch) {
        Window[] open = windows.toArray(Window[]::new);
        for (int i = 0; i < batch.length; i += 4) {
            Sample sample = SAMPLES[(int) batch[i]];
            int stream = (int) (batch[i] >>> Integer.SIZE);
            int second = (int) (batch[i + 1] / NANOS_PER_SECOND);
            while (timeline.size() <= second) {
                timeline.add(Operations.none());
            }
            timeline.get(second).record(sample, batch[i + 3]);
            recent.record(sample, batch[i + 3]);
            for (Window window : open) {
                window.record(sample, stream, batch[i + 1], batch[i + 2], batch[i + 3]);
            }
        }
        if (batch.length > 0) {
            awaitingExposure.add(batch);
        }
    }

    private void fileExposure(long[] batch) {
        Window[] open = windows.toArray(Window[]::new);
        Exposure[] faults = exposures.toArray(Exposure[]::new);
        for (int i = 0; i < batch.length; i += 4) {
            Sample sample = SAMPLES[(int) batch[i]];
            int stream = (int) (batch[i] >>> Integer.SIZE);
            long scheduledAt = batch[i + 1];
            long finishedAt = batch[i + 2];
            long latency = batch[i + 3];
            int faultedNodes = 0;
            boolean tolerates = false;
            for (Exposure fault : faults) {
                faultedNodes += fault.victimsOf(stream, scheduledAt, finishedAt);
                tolerates |= fault.isToBeTolerated(stream, scheduledAt, finishedAt);
                if (sample == Sample.APPEND) {
                    fault.appended(stream, scheduledAt, finishedAt, latency != Latencies.FAILED);
                } else if (sample == Sample.DELIVERY) {
                    fault.delivered(stream, scheduledAt, finishedAt, latency != Latencies.FAILED);
                }
            }
            boolean factor3 = factors.isFaultTolerant(stream, scheduledAt);
            for (Window window : open) {
                window.recordExposure(
                        sample, scheduledAt, latency, faultedNodes > 0, factor3, tolerates && faultedNodes <= 1);
            }
        }
    }
}
