package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.EventBatch;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.SubscriptionListener;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscriptionTest {
    private static final int STREAMS = 2000;
    private static final int TAILS_PER_STREAM = 30;

    private final Queue<String> problems = new ConcurrentLinkedQueue<>();
    private final AtomicLong delivered = new AtomicLong();

    /** One client with three nodes: 20,000 subscriptions on each connection, and 30,000 after the failover. */
    @Test
    void tensOfThousandsOnAConnectionSeeEveryEventOnceThroughAWaveAndAFailover() throws Exception {
        List<String> streams = TestCluster.names("s/", STREAMS);
        try (TestCluster cluster = new TestCluster("tails", 3);
                StreamliftClient subscriber = cluster.connect()) {
            cluster.appendToEach(streams);
            for (String stream : streams) {
                for (int i = 0; i < TAILS_PER_STREAM; i++) {
                    subscriber.subscribe(stream, 0, new Follower(stream));
                }
            }
            cluster.appendToEach(streams);
            awaitEventsPerStream(2);

            CompletableFuture<?> during = CompletableFuture.runAsync(
                    () -> IntStream.range(0, 3).forEach(_ -> cluster.appendToEach(streams)),
                    Thread::startVirtualThread);
            cluster.wave("s/", 3);
            during.join();
            cluster.appendToEach(streams);
            awaitEventsPerStream(6);

            cluster.local.process("node-1").kill();
            cluster.appendToEach(streams);
            awaitEventsPerStream(7);

            cluster.local.process("node-1").start();
            cluster.appendToEach(streams);
            awaitEventsPerStream(8);
        }
    }

    private void awaitEventsPerStream(long events) throws InterruptedException {
        TestCluster.eventually("every subscription has " + events + " events", () -> {
            assertThat(problems.peek()).isNull();
            return delivered.get() == events * STREAMS * TAILS_PER_STREAM;
        });
    }

    private final class Follower implements SubscriptionListener {
        private final String stream;
        private long next;

        Follower(String stream) {
            this.stream = stream;
        }

        @Override
        public void onEvents(EventBatch batch) {
            if (batch.firstPosition() != next) {
                problems.add(stream + " delivered " + batch.firstPosition() + " instead of " + next);
            }
            next = batch.nextPosition();
            delivered.addAndGet(batch.block().count());
        }

        @Override
        public void onError(StreamliftException error) {
            problems.add(stream + ": " + error);
        }
    }
}
