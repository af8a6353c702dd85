package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.gateway.sharing.SharedBatch;
import io.streamlift.gateway.sharing.SharedTails;
import io.streamlift.gateway.sharing.TailListener;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.gateway.sharing.TailReader;
import io.streamlift.gateway.sharing.TailStart;
import io.streamlift.protocol.stream.StoredEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Readers of every speed join and leave shared subscriptions, while streams are truncated, moved and lose their leader. */
class SharedTailsTest {
    private static final int MAX_BACKLOG_BYTES = 8 << 10;
    private static final int ROUNDS = 300;

    private final Random random = new Random(1);
    private final SharedTails shared = new SharedTails(new TailMemory(128 << 20));
    private final Queue<String> faults = new ConcurrentLinkedQueue<>();
    private final List<String> streams = TestCluster.names("shared/", 5);

    @Test
    void everyTailGetsEachEventOnceAndInOrderAndTheyEndUpSharing() throws Exception {
        try (TestCluster cluster = new TestCluster("shared-tails", 3);
                ScheduledExecutorService later = Executors.newSingleThreadScheduledExecutor()) {
            List<Follower> followers = new ArrayList<>();
            // It takes nothing, and must hold up nobody who shares its subscriptions.
            TailReader stuck = shared.newReader(
                    cluster.client, TestCluster.PATIENCE, "token", Integer.MAX_VALUE, () -> faults.add("evicted"));
            streams.forEach(stream -> stuck.follow(stream, TailStart.at(0), true, new Follower(0, _ -> {})));

            for (int round = 0; round < ROUNDS; round++) {
                for (String stream : streams) {
                    assertThat(cluster.blocking.append(
                                    stream, List.of(Events.binary("", new byte[random.nextInt(4_000)]))))
                            .isInstanceOf(AppendResult.Appended.class);
                }
                if (round % 5 == 0) {
                    followers.addAll(addReader(cluster.client, later, round < 50 ? 0 : 20, round));
                }
                if (round == 48) {
                    streams.forEach(stream ->
                            cluster.client.retention(stream).truncateBefore(20).join());
                } else if (round == 100) {
                    cluster.wave("shared/", 3);
                } else if (round == 200) {
                    cluster.homeOf(streams.getFirst()).kill();
                }
            }

            TestCluster.eventually(
                    "all have reached the end",
                    () -> !faults.isEmpty() || followers.stream().allMatch(follower -> follower.next == ROUNDS));
            assertThat(faults).isEmpty();
            TestCluster.eventually("each stream has one subscription", () -> shared.subscriptions() == streams.size());
        }
    }

    @Test
    void aTailThatIsAddedBesideBusyOnesGetsTurnAfterTurn() throws IOException, InterruptedException {
        // With windows that cannot grow, the busy tails never reach the reader's bound, which would pause them too.
        try (TestCluster cluster = new TestCluster("turns", 1);
                StreamliftClient client = StreamliftClient.connect(
                        ClientOptions.of(cluster.local.process("node-1").address())
                                .withSubscriptionWindowBytes(128 << 10))) {
            TailReader reader =
                    shared.newReader(client, TestCluster.PATIENCE, "token", 4 << 20, () -> faults.add("evicted"));
            BlockingQueue<SharedBatch> unread = new LinkedBlockingQueue<>();
            List<String> busy = TestCluster.names("busy/", 10);
            busy.forEach(stream -> StreamContents.fill(cluster, stream, 150, 30_000));
            StreamContents.fill(cluster, "added", 18, 30_000);
            busy.forEach(stream -> reader.follow(stream, TailStart.at(0), true, new Follower(0, unread::add)));
            TestCluster.eventually(
                    "the reader has a backlog",
                    () -> unread.stream().mapToInt(SharedBatch::sizeBytes).sum() >= 1_000_000);

            Follower added = new Follower(0, unread::add);
            reader.follow("added", TailStart.at(0), true, added);
            int eventsRead = 0;
            while (added.next < 18) {
                // The reader is slower than the node, so its backlog never drains by itself.
                Thread.sleep(50);
                SharedBatch batch = unread.take();
                eventsRead += batch.events().size();
                reader.taken(batch);
            }

            assertThat(eventsRead).as("of over 1,500 events").isLessThan(1_200);
            assertThat(faults).isEmpty();
            reader.stop();
        }
    }

    private List<Follower> addReader(
            StreamliftClient client, ScheduledExecutorService later, long firstKept, int round) {
        TailReader reader =
                shared.newReader(client, TestCluster.PATIENCE, "token", MAX_BACKLOG_BYTES, () -> faults.add("evicted"));
        int delayMillis = random.nextBoolean() ? 0 : random.nextInt(200);
        List<Follower> followers = new ArrayList<>();
        for (String stream : streams) {
            long from = random.nextInt(3) == 0 ? StreamliftClient.END : random.nextInt(round + 2);
            Follower follower =
                    new Follower(from == StreamliftClient.END ? round + 1 : Math.max(from, firstKept), batch -> {
                        var _ = later.schedule(() -> reader.taken(batch), delayMillis, TimeUnit.MILLISECONDS);
                    });
            follower.mayStartLater = from == StreamliftClient.END;
            reader.follow(stream, TailStart.at(from), true, follower);
            followers.add(follower);
        }
        return followers;
    }

    private final class Follower implements TailListener {
        private final long start;
        private final Consumer<SharedBatch> take;
        private boolean mayStartLater;
        private volatile long next = -1;

        Follower(long start, Consumer<SharedBatch> take) {
            this.start = start;
            this.take = take;
        }

        @Override
        public void onOpen(TailStart opening) {
            long from = opening.from();
            require(
                    next == -1 && (from == start || (from > start && (mayStartLater || from == 20))),
                    "opened at " + from);
            next = from;
        }

        @Override
        public void onSkip(long to) {
            require(to == 20 && next < to, "skipped to " + to);
            next = to;
        }

        @Override
        public void onEvents(SharedBatch batch) {
            List<StoredEvent> events = batch.events();
            require(
                    events.getFirst().position() == next,
                    "given " + events.getFirst().position());
            next = batch.nextPosition();
            take.accept(batch);
        }

        @Override
        public void onError(StreamliftException error) {
            require(false, "ended by " + error);
        }

        private void require(boolean holds, String what) {
            if (!holds) {
                faults.add("a tail from " + start + " at " + next + " was " + what);
            }
        }
    }
}
