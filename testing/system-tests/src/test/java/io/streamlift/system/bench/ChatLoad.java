package io.streamlift.system.bench;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Head;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.workload.format.Payloads;
import io.streamlift.workload.format.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Chat in 800,000 streams, chosen by Zipf 0.8, so that each stream's history arrives a little at a time. */
final class ChatLoad {
    static final int STREAMS = 800_000;
    static final int PAGE = 50;

    private static final int FILL_EVENTS = 5;
    private static final int WINDOW = 1024;
    private static final int HEADS_A_CALL = 1000;

    /** A node's share of Hearthline. */
    private static final int PEAK_APPENDS_A_SECOND = 1_550;

    private final String address;
    private final Payloads payloads;
    private final SplittableRandom random = new SplittableRandom();
    private final int[] ends = new int[STREAMS];
    private final Semaphore window = new Semaphore(WINDOW);
    private final AtomicLong failed = new AtomicLong();
    private long payloadBytes;

    /** Goes on from what the node has. */
    ChatLoad(String address) throws IOException {
        this.address = address;
        payloads = new Payloads(WorkloadFile.read(Path.of("workloads/hearthline.json")), true);
        try (StreamliftClient client = StreamliftClient.connect(address)) {
            for (int from = 0; from < STREAMS; from += HEADS_A_CALL) {
                List<String> names = IntStream.range(from, from + HEADS_A_CALL)
                        .mapToObj(ChatLoad::nameOf)
                        .toList();
                int stream = from;
                for (var head : client.heads(names).join()) {
                    ends[stream++] = (int) ((Head.Found) head).nextPosition();
                }
            }
        }
        double meanBytes = IntStream.range(0, STREAMS)
                .map(stream -> payloads.sizeOf(stream, 0))
                .average()
                .orElseThrow();
        payloadBytes =
                (long) (meanBytes * (double) Arrays.stream(ends).asLongStream().sum());
    }

    /** The busy streams are scattered among the others. */
    static String nameOf(int stream) {
        return "channel/" + (1_000_000_000L + stream * 494_429L % STREAMS);
    }

    long payloadBytes() {
        return payloadBytes;
    }

    void fillTo(long bytes) {
        try (StreamliftClient client = StreamliftClient.connect(address)) {
            while (payloadBytes < bytes) {
                append(client, choose(), FILL_EVENTS, () -> {});
            }
            awaitAnswers();
        }
    }

    /** Gives the latencies, from when each append was due. */
    String appendAtPeak(int seconds) {
        long[] nanos = new long[seconds * PEAK_APPENDS_A_SECOND];
        try (StreamliftClient client = StreamliftClient.connect(address)) {
            append(client, chooseExisting(), 1, () -> {});
            awaitAnswers();
            long began = System.nanoTime();
            for (int i = 0; i < nanos.length; i++) {
                int index = i;
                long due = began + i * 1_000_000_000L / PEAK_APPENDS_A_SECOND;
                LockSupport.parkNanos(due - System.nanoTime());
                append(client, chooseExisting(), 1, () -> nanos[index] = System.nanoTime() - due);
            }
            awaitAnswers();
        }
        return percentiles(nanos);
    }

    /** Reads and checks the last pages of streams that are chosen evenly, and gives the latencies. */
    String readLastPages(int count) {
        long[] nanos = new long[count];
        try (StreamliftClient client = StreamliftClient.connect(address)) {
            for (int i = 0; i < count; i++) {
                int stream = random.nextInt(STREAMS);
                while (ends[stream] == 0) {
                    stream = random.nextInt(STREAMS);
                }
                long began = System.nanoTime();
                List<StoredEvent> page = client.blocking().readBackward(nameOf(stream), StreamliftClient.END, PAGE);
                nanos[i] = System.nanoTime() - began;
                check(page.size() == Math.min(PAGE, ends[stream]), "a whole page");
                for (int at = 0; at < page.size(); at++) {
                    check(page.get(at).position() == ends[stream] - 1L - at, "the last events, in order");
                    check(payloads.isIntact(stream, page.get(at).event()), "what was appended");
                }
            }
        }
        return percentiles(nanos);
    }

    private int choose() {
        return (int) Math.pow(1 + random.nextDouble() * (Math.pow(STREAMS, 0.2) - 1), 5) - 1;
    }

    /** A creation waits for the registry, and a small store would have far more of them. */
    private int chooseExisting() {
        int stream = choose();
        return ends[stream] > 0 ? stream : chooseExisting();
    }

    private void append(StreamliftClient client, int stream, int count, Runnable answered) {
        List<Event> events = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            events.add(payloads.event(stream, ends[stream]++));
            payloadBytes += events.getLast().data().length;
        }
        window.acquireUninterruptibly();
        send(client, nameOf(stream), events, answered);
    }

    /** Filling as fast as the node goes draws refusals. */
    private void send(StreamliftClient client, String stream, List<Event> events, Runnable answered) {
        var _ = client.append(stream, events).thenAccept(result -> {
            if (result instanceof AppendResult.Appended) {
                answered.run();
                window.release();
            } else {
                if (failed.getAndIncrement() == 0) {
                    System.out.println("first to be sent again: " + result);
                }
                CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS)
                        .execute(() -> send(client, stream, events, answered));
            }
        });
    }

    private void awaitAnswers() {
        window.acquireUninterruptibly(WINDOW);
        window.release(WINDOW);
        if (failed.get() > 0) {
            System.out.println("sent again: " + failed.getAndSet(0));
        }
    }

    private static String percentiles(long[] nanos) {
        Arrays.sort(nanos);
        return "p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms"
                .formatted(
                        nanos[nanos.length / 2] / 1e6,
                        nanos[nanos.length * 99 / 100] / 1e6,
                        nanos[nanos.length * 999 / 1000] / 1e6,
                        nanos[nanos.length - 1] / 1e6);
    }
}
