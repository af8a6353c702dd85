package io.streamlift.workload.traffic;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.EventBatch;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.Subscription;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.workload.check.Check;
import io.streamlift.workload.check.Checker;
import io.streamlift.workload.check.Streams;
import io.streamlift.workload.format.Decimals;
import io.streamlift.workload.measure.Sample;
import io.streamlift.workload.report.Recording;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The open subscriptions. The thread that plays the schedule opens, closes and finally inspects them. */
public final class Subscribers {
    /** How long a client that is cut stays away. */
    public static final Duration OUTAGE = Duration.ofSeconds(5);

    /** A subscription that is given an event older than this has not caught up. */
    private static final long LATE_NANOS = RunClock.SECOND;

    private static final Executor AFTER_A_PAUSE = CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);

    private final Stage stage;
    private final List<StreamliftClient> clients;
    private final Map<Integer, Deque<Tail>> groups = new HashMap<>();
    private final boolean fromStart;
    private final LongAdder failures = new LongAdder();
    private final LongAccumulator lastLateDelivery = new LongAccumulator(Math::max, 0);
    private int turn;
    private int nextToCut;

    public Subscribers(Stage stage, Connections connections, boolean fromStart) {
        this.fromStart = fromStart;
        this.stage = stage;
        this.clients = connections.subscribers();
    }

    /** Cuts that share of the connections. Their subscriptions resume together five seconds later. */
    public void cut(double share) {
        for (int i = clientsToCut(share, clients.size()); i > 0; i--) {
            clients.get(nextToCut++ % clients.size()).disconnect(OUTAGE);
        }
    }

    public Recording.Tails summary() {
        return new Recording.Tails(failures.sum(), RunClock.seconds(lastLateDelivery.get()));
    }

    static int clientsToCut(double share, int clients) {
        return share == 0 ? 0 : Math.max(1, Decimals.times(clients, share));
    }

    void open(int stream, int group) {
        stage.checker().streams().use(stream);
        Tail tail = new Tail(stream, clients.get(turn++ % clients.size()));
        groups.computeIfAbsent(group, _ -> new ArrayDeque<>()).push(tail);
        tail.connect();
    }

    void closeNewest(int group) {
        requireNonNull(groups.get(group)).pop().close();
    }

    /** Gives each the time to reach its stream's end, fails those that do not, and closes all. Returns how many. */
    long finish(Duration patience) {
        List<Tail> open = groups.values().stream().flatMap(Deque::stream).toList();
        long deadline = stage.clock().now() + patience.toNanos();
        for (Tail tail : open) {
            stage.clock().await(() -> tail.hasCaughtUp() || tail.lost, deadline);
            if (!tail.hasCaughtUp()) {
                int end = stage.checker().streams().end(tail.stream);
                stage.checker()
                        .fail(Check.PROGRESS, tail.stream, "ends at " + end + ", but a subscription " + tail.state());
            }
        }
        open.forEach(Tail::close);
        return open.size();
    }

    private final class Tail implements SubscriptionListener {
        private final int stream;
        private final StreamliftClient client;
        private final int endWhenOpened;

        /** An event from before the subscription was opened is due to it only from then. */
        private final long timedFrom = fromStart ? stage.clock().now() : 0;

        private volatile long next = fromStart ? 0 : StreamliftClient.END;
        private volatile @Nullable String lastError;
        private volatile boolean lost;
        private @Nullable Subscription subscription;
        private boolean closed;

        Tail(int stream, StreamliftClient client) {
            this.stream = stream;
            this.client = client;
            this.endWhenOpened = stage.checker().streams().end(stream);
        }

        synchronized void connect() {
            if (!closed) {
                subscription = client.subscribe(stage.population().name(stream).toString(), next, this);
            }
        }

        synchronized void close() {
            closed = true;
            requireNonNull(subscription).close();
        }

        boolean hasCaughtUp() {
            Streams streams = stage.checker().streams();
            return next >= streams.end(stream) || streams.isExcused(stream);
        }

        String state() {
            return (next == StreamliftClient.END ? "never opened" : "is stuck at " + next)
                    + (lastError == null ? "" : "; it last heard: " + lastError);
        }

        @Override
        public void onOpen(long from) {
            long due = next == StreamliftClient.END ? Math.max(from, endWhenOpened) : next;
            if (from != due) {
                stage.checker().fail(Check.READS, stream, "opened a subscription at " + from + " instead of " + due);
            }
            stage.checker().endShown(stream, from);
            next = from;
        }

        @Override
        public void onEvents(EventBatch batch) {
            long now = stage.clock().now();
            long due = next;
            for (StoredEvent event : batch.events()) {
                long scheduledAt = stage.checker().shown(stream, due, event);
                if (scheduledAt != Checker.UNTIMED) {
                    stage.answered(Sample.DELIVERY, stream, Math.max(scheduledAt, timedFrom), now);
                    if (now - scheduledAt > LATE_NANOS) {
                        lastLateDelivery.accumulate(now);
                    }
                }
                due = event.position() + 1;
            }
            next = due;
        }

        /** Nothing brings a lost stream back, and at the end it must turn out to be excused. */
        @Override
        public void onError(StreamliftException error) {
            failures.increment();
            lastError = error.getMessage();
            lost = error.code() == ErrorCode.LOST;
            if (!lost) {
                AFTER_A_PAUSE.execute(this::connect);
            }
        }
    }
}
