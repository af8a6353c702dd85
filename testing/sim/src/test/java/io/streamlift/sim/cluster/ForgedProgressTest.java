package io.streamlift.sim.cluster;

import static java.time.Duration.ofDays;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.feed.core.Driver;
import io.streamlift.feed.core.GroupCheckpoint;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.Handler;
import io.streamlift.feed.core.LeaseEvent;
import io.streamlift.feed.core.Receipt;
import io.streamlift.feed.core.Room;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamName;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A group's token can write any checkpoint. None may make a worker or a node throw, since a node runs workers. {@code -Dseeds=N} runs more. */
class ForgedProgressTest {
    private static final String GROUP = "forged";
    private static final List<String> STREAMS = List.of("a", "b", "absent", "a$$");
    private static final List<Long> POSITIONS =
            List.of(0L, 0L, 1L, 2L, 3L, 5L, 1L << 31, 1L << 62, Long.MAX_VALUE - 2, Long.MAX_VALUE - 1);

    private SplittableRandom random = new SplittableRandom(0);
    private int itemsHandled;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWorkerGoesOnOrEndsWithAnError(long seed) {
        random = new SplittableRandom(seed);
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a");
        SimFeed feed = requireNonNull(SimFeed.enable(cluster, 1, ofDays(1)));
        cluster.runUntil(feed::isActive);
        feed.addCollector();
        cluster.stream("a").appendAndAwaitAck("0", "1", "2");
        cluster.stream("b").appendAndAwaitAck("0");
        StreamName lease = feed.setting().groupLease(GROUP, 0);

        for (int round = 0; round < 30; round++) {
            feed.write(lease, leaseOf(LeaseEvent.NOBODY, LeaseEvent.NOBODY));
            GroupWorker worker = new GroupWorker(
                    cluster.client().driver(random.nextLong()),
                    feed.setting(),
                    0,
                    new GroupWorker.Group(GROUP, "", false, 2),
                    Room.AMPLE,
                    handlerIn(cluster));
            for (int spell = 0; spell < 3; spell++) {
                for (int ticks = random.nextInt(60); ticks > 0; ticks--) {
                    cluster.client().execute(worker::tick);
                    cluster.runFor(Duration.ofMillis(Driver.TICK_MILLIS));
                }
                // It is paused beyond its tenure, is asked for the lease, or finds another checkpoint in it.
                if (random.nextBoolean()) {
                    cluster.runFor(Duration.ofSeconds(9));
                } else {
                    feed.write(
                            lease,
                            leaseOf(LeaseEvent.decode(feed.lastEventOf(lease)).owner(), random.nextInt(2)));
                }
            }
            cluster.client().execute(() -> worker.close(() -> {}));
            cluster.runFor(Duration.ofSeconds(4));
        }

        assertThat(itemsHandled).isPositive();
    }

    private Handler handlerIn(SimulatedCluster cluster) {
        return new Handler() {
            @Override
            public void handle(FeedItem item, Receipt receipt) {
                Runnable handle = () -> {
                    if (receipt.begin()) {
                        itemsHandled++;
                        receipt.handled();
                    }
                };
                Duration wait = Duration.ofMillis(1 + random.nextInt(random.nextBoolean() ? 10 : 12_000));
                cluster.world().after(wait, () -> cluster.client().execute(handle));
            }

            @Override
            public void groupExists() {}

            @Override
            public void failed(Response.Failure failure) {}
        };
    }

    private Event leaseOf(long owner, long heir) {
        var cursor = new GroupCheckpoint.Cursor(
                random.nextInt(8) == 0 ? position() : 0, null, position(), random.nextBoolean());
        List<Notice> unfinished =
                Stream.generate(this::notice).limit(random.nextInt(8)).toList();
        long oldestMillis = random.nextBoolean() ? Long.MIN_VALUE : position();
        byte[] checkpoint =
                new GroupCheckpoint(GroupCheckpoint.UNMARKED, "", cursor, unfinished, oldestMillis, 0).encode();
        byte[] data = new LeaseEvent(owner, checkpoint, heir, random.nextBoolean()).encode();
        return new Event(new UUID(random.nextLong(), random.nextLong()), LeaseEvent.TYPE, new byte[0], data, false);
    }

    private Notice notice() {
        long one = position();
        long other = position();
        return new Notice(
                StreamName.of(STREAMS.get(random.nextInt(STREAMS.size()))),
                random.nextInt(8) == 0 ? Integer.MAX_VALUE : random.nextInt(3),
                random.nextInt(4) == 0 ? position() : Notice.NO_CUT,
                random.nextInt(8) == 0 ? Notice.DELETED : position(),
                random.nextInt(3) == 0,
                Math.min(one, other),
                Math.max(one, other));
    }

    private long position() {
        return POSITIONS.get(random.nextInt(POSITIONS.size()));
    }
}
