package io.streamlift.workload.traffic;

import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftClient;
import io.streamlift.feed.FeedGroup;
import io.streamlift.feed.FeedWorker;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.workload.check.Check;
import io.streamlift.workload.check.Checker;
import io.streamlift.workload.check.Streams;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Window;
import io.streamlift.workload.report.Words;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * One worker of a new group of the feed, which follows every stream. It checks P10 for every event of the run, and times each from when
 * its append was due until its first delivery.
 */
public final class FeedFollower implements AutoCloseable {
    private static final int PARTITIONS = 16;
    private static final Duration KEEP = Duration.ofDays(3);

    /** Longer than the feed takes to make good the loss of a leader and of its collector together. */
    private static final Duration STALL = Duration.ofSeconds(90);

    private final Stage stage;
    private final StreamliftClient client;
    private final FeedWorker worker;
    private final long begunNanos = System.nanoTime();

    /** By the second in which the append was due. */
    private final NavigableMap<Long, Latencies> lags = new TreeMap<>();

    /** For each stream, how many of its events beyond the preloaded ones have come. */
    private int[] given;

    private long events;
    private long repeats;
    private long lastNanos = begunNanos;

    /** The group begins with the oldest news that the feed has, so one that starts after the run catches up with all of it. */
    public FeedFollower(Stage stage, Connections connections) {
        this.stage = stage;
        given = new int[stage.population().size()];
        client = connections.connectAnother();
        try {
            worker = FeedGroup.of(client, "workload-" + UUID.randomUUID())
                    .fromStart()
                    .start(this::take);
        } catch (RuntimeException e) {
            client.close();
            throw e;
        }
    }

    /** Call it once the cluster is loaded, so that the feed has only the run's own events. */
    public static void enableFeed(StreamliftClient operator) {
        RunClock clock = new RunClock();
        if (!ask(operator, new AdminRequest.GetFeed()).setting().isOn()) {
            var _ = ask(operator, new AdminRequest.EnableFeed(PARTITIONS, KEEP.toMillis()));
        }
        if (!clock.await(
                () -> ask(operator, new AdminRequest.GetFeed()).awaited().isEmpty(), STALL.toNanos())) {
            throw new IllegalStateException("the feed has not reached every node");
        }
    }

    /** Waits until it has been given all that any answer has shown, or has stood still for too long. */
    public void awaitAll(int streamCount) {
        Streams streams = stage.checker().streams();
        for (int stream = 0; stream < streamCount; stream++) {
            while (!streams.isExcused(stream) && nextOf(stream) < streams.end(stream)) {
                if (worker.ended().isDone() || hasStalled()) {
                    String why = worker.ended().isCompletedExceptionally()
                            ? ", and its worker ended: " + worker.ended().exceptionNow()
                            : "";
                    stage.checker()
                            .fail(
                                    Check.PROGRESS,
                                    stream,
                                    "reached the feed's group only up to " + nextOf(stream) + why);
                    return;
                }
                stage.clock().sleepUntil(stage.clock().now() + RunClock.SECOND / 50);
            }
        }
    }

    /** Of the appends that were due in the window, to the whole second. */
    public synchronized String lagIn(Window window) {
        Latencies lag = new Latencies();
        lags.subMap(window.start() / RunClock.SECOND, Math.ceilDiv(window.end(), RunClock.SECOND))
                .values()
                .forEach(lag::add);
        return Words.format(
                "p50 %.0f ms, p99 %.0f ms, worst %.0f ms", lag.millisAt(0.5), lag.millisAt(0.99), lag.millisAt(1));
    }

    /** From its start to its last new event. */
    public synchronized String totals() {
        double seconds = RunClock.seconds(lastNanos - begunNanos);
        return Words.format(
                "%d events and %d repeats in %.1f s, %.0f events/s",
                events, repeats, seconds, events == 0 ? 0 : events / seconds);
    }

    @Override
    public void close() {
        worker.close();
        client.close();
    }

    private static RegistryReply.Feed ask(StreamliftClient operator, AdminRequest request) {
        return BlockingClient.await(operator.admin().send(request, RegistryReply.Feed.class));
    }

    private synchronized boolean hasStalled() {
        return System.nanoTime() - lastNanos > STALL.toNanos();
    }

    private synchronized long nextOf(int stream) {
        return (long) stage.checker().streams().history(stream) + (stream < given.length ? given[stream] : 0);
    }

    /** Any item but events is passed over, and so shows as a gap if it stands for any. */
    private synchronized void take(FeedItem item) {
        if (item instanceof FeedItem.Events(String name, List<StoredEvent> batch)) {
            int stream = stage.population().indexOf(StreamName.of(name));
            if (stream >= 0) {
                given = stream < given.length ? given : Arrays.copyOf(given, stream + stream / 8 + 1);
                batch.forEach(event -> take(stream, event));
            }
        }
    }

    private void take(int stream, StoredEvent event) {
        long dueAt = stage.checker().shown(stream, event.position(), event);
        long next = nextOf(stream);
        if (event.position() < next) {
            repeats++;
            return;
        }
        if (event.position() > next) {
            stage.checker().fail(Check.READS, stream, "gave the feed's group " + event.position() + " before " + next);
        }
        given[stream] += (int) (event.position() + 1 - next);
        events++;
        lastNanos = System.nanoTime();
        if (dueAt != Checker.UNTIMED) {
            lags.computeIfAbsent(dueAt / RunClock.SECOND, _ -> new Latencies())
                    .record(Math.max(0, stage.clock().now() - dueAt));
        }
    }
}
