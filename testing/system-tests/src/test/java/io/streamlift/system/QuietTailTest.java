package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.ClientHooks;
import io.streamlift.client.EventBatch;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.stream.Event;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Busy tails that want more than their subscriber may take keep no quiet tail waiting for long. A wait is measured in the bytes that the
 * busy ones get meanwhile, so the machine's speed does not matter.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class QuietTailTest {
    private static final int EVENT_BYTES = 8 << 10;
    private static final long MIB = 1 << 20;

    private final SecuredCluster secured = new SecuredCluster("quiet-tail", 1);
    private final TestCluster cluster = secured.cluster;

    QuietTailTest() throws Exception {}

    @AfterAll
    void close() {
        secured.close();
    }

    @Test
    void onTheConnectionOfAStarvedClient() throws Exception {
        try (StreamliftClient client = secured.connect(secured.token(Grant.EVERYTHING))) {
            AtomicBoolean starved = new AtomicBoolean(true);
            Thread.startVirtualThread(() -> {
                while (starved.get()) {
                    stall(client);
                }
            });
            try {
                assertThat(longestWaitBytes("starved", client, 12, 24 * MIB)).isLessThan(32 * MIB);
            } finally {
                starved.set(false);
            }
        }
    }

    @Test
    void underTheLimitOfTheirToken() throws Exception {
        String text = cluster.cli("token create limited --admin limited --bytes 1MiB")
                .succeeded()
                .out();
        try (StreamliftClient client = secured.connect(Token.parse(text.strip()).orElseThrow())) {
            assertThat(longestWaitBytes("limited", client, 1, 2 * MIB)).isLessThan(2 * MIB);
        }
    }

    private long longestWaitBytes(String prefix, StreamliftClient client, int busyTails, long warmUpBytes)
            throws InterruptedException {
        Queue<StreamliftException> errors = new ConcurrentLinkedQueue<>();
        AtomicLong busyEvents = new AtomicLong();
        AtomicLong quietEvents = new AtomicLong();
        append(prefix + "/quiet");
        append(prefix + "/busy");
        var _ = client.subscribe(prefix + "/quiet", 1, counting(quietEvents, errors));
        for (int i = 0; i < busyTails; i++) {
            var _ = client.subscribe(prefix + "/busy", 0, counting(busyEvents, errors));
        }
        try (ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = writer.scheduleAtFixedRate(
                    () -> {
                        var _ = cluster.client.append(prefix + "/busy", oneEvent());
                    },
                    0,
                    2,
                    TimeUnit.MILLISECONDS);
            TestCluster.eventually("the busy tails are behind", () -> busyEvents.get() * EVENT_BYTES > warmUpBytes);
            long longestBytes = 0;
            for (int i = 1; i <= 8; i++) {
                int appended = i;
                append(prefix + "/quiet");
                long before = busyEvents.get();
                TestCluster.eventually("the quiet tail has its event", () -> quietEvents.get() == appended);
                longestBytes = Math.max(longestBytes, (busyEvents.get() - before) * EVENT_BYTES);
            }
            assertThat(errors).isEmpty();
            return longestBytes;
        }
    }

    /** The client's loop reads a bounded amount in each turn, so this narrows its connection. */
    private static void stall(StreamliftClient client) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        ClientHooks.onCore(client, _ -> {
            LockSupport.parkNanos(Duration.ofMillis(25).toNanos());
            done.complete(null);
        });
        done.join();
    }

    private void append(String stream) {
        assertThat(cluster.blocking.append(stream, oneEvent())).isInstanceOf(AppendResult.Appended.class);
    }

    private static List<Event> oneEvent() {
        return List.of(new Event(UUID.randomUUID(), "", new byte[0], new byte[EVENT_BYTES], false));
    }

    private static SubscriptionListener counting(AtomicLong events, Queue<StreamliftException> errors) {
        return new SubscriptionListener() {
            @Override
            public void onEvents(EventBatch batch) {
                events.addAndGet(batch.events().size());
            }

            @Override
            public void onError(StreamliftException error) {
                errors.add(error);
            }
        };
    }
}
