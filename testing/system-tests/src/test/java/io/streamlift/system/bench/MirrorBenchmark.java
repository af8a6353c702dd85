package io.streamlift.system.bench;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.client.AppendResult;
import io.streamlift.client.EventBatch;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.protocol.stream.Event;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Times a mirror under a steady load on streams that are chosen by Zipf 0.8. The lag of an event runs from when its append was due at the
 * source until a subscription on the standby is given it. One stream in twenty has such a subscription. {@code bin/time-mirror} runs this.
 */
public final class MirrorBenchmark {
    private static final int EVENT_BYTES = 256;
    private static final int WATCH_EVERY = 20;
    private static final int WARM_SECONDS = 15;
    private static final int AT_ONCE = 1_000;

    /** The events that were due within one phase. */
    private static final class Phase {
        final long fromNanos = System.nanoTime();
        final LongStream.Builder late = LongStream.builder();
        final LongStream.Builder appends = LongStream.builder();
        final LongStream.Builder lags = LongStream.builder();
        final AtomicLong watched = new AtomicLong();
        final AtomicLong arrived = new AtomicLong();
        volatile long toNanos = fromNanos + TimeUnit.DAYS.toNanos(1);

        synchronized void add(LongStream.Builder samples, long dueNanos) {
            if (holds(dueNanos)) {
                samples.add(System.nanoTime() - dueNanos);
            }
        }

        boolean holds(long dueNanos) {
            return dueNanos - fromNanos >= 0 && dueNanos - toNanos < 0;
        }
    }

    private final String cli;
    private final String from;
    private final String to;
    private final int streams;
    private final int rate;
    private final StreamliftClient source;
    private final StreamliftClient standby;
    private final AtomicLong failed = new AtomicLong();
    private volatile Phase phase = new Phase();
    private volatile boolean loading = true;

    private MirrorBenchmark(String[] arguments) {
        cli = arguments[0];
        from = arguments[1];
        to = arguments[2];
        streams = Integer.parseInt(arguments[3]);
        rate = Integer.parseInt(arguments[4]);
        source = StreamliftClient.connect(from);
        standby = StreamliftClient.connect(to);
    }

    /** Takes the command line's path, a node of each cluster, the streams, the appends a second, and the seconds to measure. */
    public static void main(String[] arguments) throws Exception {
        new MirrorBenchmark(arguments).run(Integer.parseInt(arguments[5]));
    }

    private void run(int seconds) throws Exception {
        for (int first = 0; first < streams; first += AT_ONCE) {
            IntStream.range(first, Math.min(streams, first + AT_ONCE))
                    .mapToObj(index -> source.waitingForRoom().append(nameOf(index), List.of(eventDue(0))))
                    .toList()
                    .forEach(result -> check(result.join() instanceof AppendResult.Appended, "the preload is stored"));
        }
        Thread load = Thread.ofPlatform().daemon().start(this::load);
        TimeUnit.SECONDS.sleep(WARM_SECONDS);
        measure("no mirror", seconds / 2, false);

        Process mirror = startMirror();
        try {
            long begunNanos = System.nanoTime();
            while (command("mirror", "status", "--connect", to).waitFor() != 0) {
                check(mirror.isAlive(), "the mirror runs");
                TimeUnit.SECONDS.sleep(1);
            }
            print("copied %d streams under load in %.0f s", streams, secondsSince(begunNanos));
            watch();
            TimeUnit.SECONDS.sleep(WARM_SECONDS);
            measure("mirror", seconds, true);

            mirror.destroyForcibly().waitFor();
            mirror = startMirror();
            measure("restarted after kill -9", seconds / 2, true);
            loading = false;
            load.join();
            TimeUnit.SECONDS.sleep(3);
            requireEqualHeads();
        } finally {
            mirror.destroyForcibly();
        }
        long begunNanos = System.nanoTime();
        check(command("mirror", "promote", "--connect", to).waitFor() == 0, "the standby is promoted");
        print("promoted in %.1f s; %d appends failed in all", secondsSince(begunNanos), failed.get());
    }

    private void load() {
        double[] weights = new double[streams];
        Arrays.setAll(weights, index -> Math.pow(index + 1, -0.8));
        Arrays.parallelPrefix(weights, Double::sum);
        SplittableRandom random = new SplittableRandom();
        for (long dueNanos = System.nanoTime(); loading; dueNanos += (long) (random.nextExponential() * 1e9 / rate)) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            int found = Arrays.binarySearch(weights, random.nextDouble(weights[streams - 1]));
            send(found < 0 ? ~found : found, Math.min(dueNanos, System.nanoTime()));
        }
    }

    private void send(int index, long dueNanos) {
        Phase current = phase;
        current.add(current.late, dueNanos);
        if (isWatched(index) && current.holds(dueNanos)) {
            current.watched.incrementAndGet();
        }
        var _ = source.append(nameOf(index), List.of(eventDue(dueNanos))).thenAccept(result -> {
            current.add(current.appends, dueNanos);
            failed.addAndGet(result instanceof AppendResult.Appended ? 0 : 1);
        });
    }

    private void watch() throws InterruptedException {
        int[] watched =
                IntStream.range(0, streams).filter(MirrorBenchmark::isWatched).toArray();
        CountDownLatch opened = new CountDownLatch(watched.length);
        SubscriptionListener listener = new SubscriptionListener() {
            @Override
            public void onOpen(long position) {
                opened.countDown();
            }

            @Override
            public void onEvents(EventBatch batch) {
                Phase current = phase;
                batch.events().forEach(stored -> {
                    long dueNanos = ByteBuffer.wrap(stored.event().data()).getLong();
                    current.add(current.lags, dueNanos);
                    current.arrived.addAndGet(current.holds(dueNanos) ? 1 : 0);
                });
            }

            @Override
            public void onError(StreamliftException error) {
                print("a subscription FAILED: %s", error);
            }
        };
        Arrays.stream(watched).forEach(index -> standby.subscribe(nameOf(index), StreamliftClient.END, listener));
        opened.await();
    }

    /** It waits for every event that was due in the phase, so that the slowest count. */
    private void measure(String name, int seconds, boolean hasLag) throws Exception {
        long failedBefore = failed.get();
        long[] before = machineTicks();
        Phase measured = new Phase();
        phase = measured;
        TimeUnit.SECONDS.sleep(seconds);
        measured.toNanos = System.nanoTime();
        long[] after = machineTicks();
        do {
            TimeUnit.SECONDS.sleep(1);
        } while (hasLag && measured.arrived.get() < measured.watched.get() && secondsSince(measured.toNanos) < 60);
        double total = after[0] - before[0];
        synchronized (measured) {
            print(
                    "%s: %s append ms %s; load's lag ms %s; stolen %.1f%%; busy cores %.1f; %d failed",
                    name,
                    hasLag
                            ? "LAG ms " + quantiles(measured.lags) + " of " + measured.arrived + "/" + measured.watched
                                    + ";"
                            : "",
                    quantiles(measured.appends),
                    quantiles(measured.late),
                    100 * (after[2] - before[2]) / total,
                    (after[1] - before[1]) / 100.0 / seconds,
                    failed.get() - failedBefore);
        }
    }

    private void requireEqualHeads() {
        for (int first = 0; first < streams; first += AT_ONCE) {
            List<String> names = IntStream.range(first, Math.min(streams, first + AT_ONCE))
                    .mapToObj(MirrorBenchmark::nameOf)
                    .toList();
            check(source.heads(names).join().equals(standby.heads(names).join()), "every stream ends alike");
        }
    }

    private Process startMirror() throws IOException {
        return command("mirror", "run", "--from", from, "--to", to);
    }

    private Process command(String... words) throws IOException {
        List<String> line = new ArrayList<>(List.of(cli));
        line.addAll(List.of(words));
        return new ProcessBuilder(line)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(
                        words[1].equals("run") ? ProcessBuilder.Redirect.INHERIT : ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** All, busy and stolen. */
    private static long[] machineTicks() throws IOException {
        String line = Files.readAllLines(Path.of("/proc/stat")).getFirst();
        long[] ticks = Arrays.stream(line.split(" +", -1))
                .skip(1)
                .limit(8)
                .mapToLong(Long::parseLong)
                .toArray();
        long all = LongStream.of(ticks).sum();
        return new long[] {all, all - ticks[3] - ticks[4] - ticks[7], ticks[7]};
    }

    private static String quantiles(LongStream.Builder samples) {
        long[] nanos = samples.build().sorted().toArray();
        return String.format(
                Locale.ROOT,
                "p50 %.1f p99 %.1f max %.0f",
                nanos[nanos.length / 2] / 1e6,
                nanos[(int) (nanos.length * 0.99)] / 1e6,
                nanos[nanos.length - 1] / 1e6);
    }

    private static boolean isWatched(int index) {
        return index % WATCH_EVERY == WATCH_EVERY / 2;
    }

    private static Event eventDue(long dueNanos) {
        byte[] data = new byte[EVENT_BYTES];
        new SplittableRandom(dueNanos).nextBytes(data);
        ByteBuffer.wrap(data).putLong(dueNanos);
        return new Event(UUID.randomUUID(), "posted", new byte[0], data, false);
    }

    private static String nameOf(int index) {
        return "chat/" + index;
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static void print(String format, Object... values) {
        System.out.println(String.format(Locale.ROOT, format, values));
    }
}
