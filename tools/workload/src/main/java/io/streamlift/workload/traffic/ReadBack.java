package io.streamlift.workload.traffic;

import io.streamlift.client.AppendResult;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.workload.check.Check;
import io.streamlift.workload.check.Checker;
import io.streamlift.workload.format.SplitMix;
import io.streamlift.workload.report.Verdict;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The end of a run, in an order that leaves no race: append once more to each stream, let the subscriptions reach that
 * append and close them, and only then read the final log. So whatever anyone was shown must be in it.
 */
public final class ReadBack {
    private static final int PROBES_IN_FLIGHT = 16_384;
    private static final int READS_IN_FLIGHT = 8_192;
    private static final int READ_BYTES = 512 << 10;

    /** Only to guess how much a read will bring. */
    private static final int USUAL_EVENT_BYTES = 512;

    private static final Duration CATCH_UP = Duration.ofSeconds(60);

    /** Each failure takes half a minute, so a dead cluster must not be asked about every stream. */
    private static final int MOST_FAILURES = 100;

    private final Stage stage;
    private final Checker checker;
    private final Connections connections;
    private final double sampledShare;
    private final IntPredicate destroyed;
    private final int[] streams;
    private final LongAdder probed = new LongAdder();
    private final LongAdder read = new LongAdder();
    private final LongAdder events = new LongAdder();
    private final LongAdder lost = new LongAdder();
    private final Semaphore describing = new Semaphore(1_024);
    private final AtomicInteger failures = new AtomicInteger();

    /**
     * Chooses what to read.
     *
     * @param streamCount those created in the run included
     * @param sampledShare of the streams, to read from their start
     * @param destroyed whether the node with this id was wiped or killed for good
     */
    public ReadBack(
            Stage stage, Connections connections, int streamCount, double sampledShare, IntPredicate destroyed) {
        this.stage = stage;
        this.checker = stage.checker();
        this.connections = connections;
        this.sampledShare = sampledShare;
        this.destroyed = destroyed;
        this.streams = stage.share()
                .streamsBelow(streamCount)
                .filter(stream -> checker.streams().isUsed(stream) || isReadWhole(stream))
                .toArray();
    }

    public Verdict run(Subscribers subscribers) {
        Pipeline.forEach(connections, toCheck(), PROBES_IN_FLIGHT, _ -> 0, this::probe);
        long subscriptions = subscribers.finish(CATCH_UP);
        Pipeline.forEach(connections, toCheck(), READS_IN_FLIGHT, this::pageBytes, this::read);
        if (failures.get() < MOST_FAILURES) {
            checker.finish();
        } else {
            stage.remarks().omit("the rest of the reading back, after " + failures + " streams had failed");
        }
        return new Verdict(
                stage.violations().findings(),
                stage.remarks().omissions(),
                stage.remarks().failures(),
                read.sum(),
                events.sum(),
                subscriptions,
                lost.sum());
    }

    /** From 0 to 1. */
    public double progress() {
        return (probed.sum() + read.sum()) / (2.0 * streams.length);
    }

    public long events() {
        return events.sum();
    }

    private IntStream toCheck() {
        return Arrays.stream(streams).takeWhile(_ -> failures.get() < MOST_FAILURES);
    }

    private boolean isReadWhole(int stream) {
        double draw =
                SplitMix.unit(SplitMix.next(SplitMix.next(~stage.workload().seed()) + stream));
        return stream < stage.population().size()
                && (draw < sampledShare || stage.population().isGiant(stream));
    }

    private CompletableFuture<?> probe(StreamliftClient client, int stream) {
        int known = checker.streams().end(stream);
        int ticket = checker.sending(stream, Checker.ANY_POSITION, Checker.UNTIMED);
        EventBlock event = EventBlock.of(List.of(checker.eventOf(ticket)));
        return client.append(stage.population().name(stream), Checker.ANY_POSITION, event)
                .thenCompose(result -> isExcusable(stream, result).thenAccept(excusable -> {
                    if (result instanceof AppendResult.Appended appended) {
                        checker.acknowledged(ticket, appended.firstPosition());
                        if (appended.firstPosition() < known) {
                            checker.fail(
                                    Check.ACKNOWLEDGED,
                                    stream,
                                    "came back shorter: " + appended + " after reaching " + known);
                        }
                    } else if (excusable) {
                        checker.streams().excuse(stream);
                        lost.increment();
                    } else {
                        giveUp(stream, "no longer accepts appends: " + result);
                    }
                    probed.increment();
                }));
    }

    /** Whether the stream is lost, and had only a node that was destroyed. */
    private CompletableFuture<Boolean> isExcusable(int stream, AppendResult result) {
        if (!(result instanceof AppendResult.Lost)) {
            return CompletableFuture.completedFuture(false);
        }
        return CompletableFuture.supplyAsync(() -> hadOnlyADestroyedNode(stream), Thread::startVirtualThread);
    }

    private boolean hadOnlyADestroyedNode(int stream) {
        // A node's link to the registry turns away questions beyond a few thousand.
        describing.acquireUninterruptibly();
        try {
            NodeList quorum = connections
                    .operator()
                    .blocking()
                    .describe(nameOf(stream))
                    .record()
                    .quorum();
            return quorum.size() == 1 && destroyed.test(quorum.get(0));
        } catch (StreamliftException e) {
            return false;
        } finally {
            describing.release();
        }
    }

    private long readFrom(int stream) {
        return isReadWhole(stream) ? 0 : checker.streams().history(stream);
    }

    private long pageBytes(int stream) {
        return Math.min(READ_BYTES, (checker.streams().end(stream) - readFrom(stream)) * USUAL_EVENT_BYTES);
    }

    private CompletableFuture<?> read(StreamliftClient client, int stream) {
        StreamliftClient reader = client.withMaxReadBytes(READ_BYTES);
        return Pipeline.repeat(
                        readFrom(stream),
                        from -> reader.read(nameOf(stream), from, Limits.MAX_READ_EVENTS)
                                .handle((page, error) ->
                                        error == null ? take(stream, from, page) : takeError(stream, from, error)))
                .thenRun(read::increment);
    }

    /** Returns where to read on from. */
    private long take(int stream, long from, List<StoredEvent> page) {
        long next = from;
        long bytes = 0;
        for (StoredEvent event : page) {
            checker.stored(stream, next++, event);
            bytes += EventBlock.HEADER_BYTES + event.event().data().length;
        }
        events.add(page.size());
        if (page.size() == Limits.MAX_READ_EVENTS || bytes >= READ_BYTES) {
            return next;
        }
        checker.storedEnd(stream, next);
        if (checker.streams().isExcused(stream)) {
            checker.fail(Check.ACKNOWLEDGED, stream, "is lost, yet answered a read");
        }
        return Pipeline.DONE;
    }

    private long takeError(int stream, long from, Throwable error) {
        ErrorCode code = Traffic.codeOf(error);
        if (code == null
                || code == ErrorCode.NO_SUCH_STREAM
                || !checker.streams().isExcused(stream)) {
            giveUp(stream, "cannot be read from position " + from + ": " + error.getMessage());
        }
        return Pipeline.DONE;
    }

    private void giveUp(int stream, String why) {
        failures.incrementAndGet();
        checker.fail(Check.PROGRESS, stream, why);
    }

    private String nameOf(int stream) {
        return stage.population().name(stream).toString();
    }
}
