package io.streamlift.faults.load;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The load that an extended run adds. It has a generator of its own, so that it takes no numbers from the rest. */
public final class Extensions implements AutoCloseable {
    public static final int VOLLEY_MILLIS = 100;

    /** Of the ordinary load's streams and requests, one in so many is added for deleting and retention. */
    private static final int STREAMS_SHARE = 20;

    private static final int REQUESTS_SHARE = 8;
    private static final int LIGHT_RATE = 100;
    private static final int INTRUDERS_RATE = 40;
    private static final int MOST_ERASING_RATE = 20;
    private static final int FEED_PARTITIONS = 4;
    private static final Duration FEED_KEEPS = Duration.ofDays(1);

    private final SplittableRandom random;
    private final SplittableRandom feedSeeds;
    private final Recorder recorder;
    private final Operator operator;
    private final Population population;
    private final Trimming trimming;
    private final Erasing erasing;

    /** The first follows a seventh of all streams. The second is reset again and again. */
    private final List<Following> groups;

    private final @Nullable Intruders intruders;

    public Extensions(Recorder recorder, Operator operator, Clients clients, Population population, long seed)
            throws InterruptedException {
        recorder.add(new Entry.Extended(recorder.now()));
        this.random = new SplittableRandom(~seed);
        this.feedSeeds = new SplittableRandom(Long.reverse(seed));
        this.trimming = new Trimming(recorder, operator, clients, population, population.seats() / STREAMS_SHARE);
        this.recorder = recorder;
        this.operator = operator;
        this.population = population;
        this.erasing = new Erasing(recorder, clients, population);
        AtomicInteger numbers = new AtomicInteger();
        this.groups = List.of(
                new Following(recorder, operator, clients, numbers, population.prefixOf(0)),
                new Following(recorder, operator, clients, numbers, Erasing.prefixIn(population, 1)));
        this.intruders = clients.isSecured() ? new Intruders(recorder, operator, clients, population) : null;
    }

    public SplittableRandom seeds() {
        return random.split();
    }

    public List<Stream> streams() {
        List<Stream> all = new ArrayList<>(trimming.all());
        all.addAll(erasing.all());
        return all;
    }

    /** Below {@link #LIGHT_RATE} the additions shrink with the ordinary load, so that a small machine can carry a run at all. */
    public void start(int ordinaryRequestsPerSecond) throws InterruptedException {
        enableFeed();
        groups.getFirst().start(false, feedSeeds.split());
        groups.getLast().start(true, feedSeeds.split());
        int light = Math.min(LIGHT_RATE, ordinaryRequestsPerSecond);
        erasing.start(Math.clamp(ordinaryRequestsPerSecond / 20, 4, MOST_ERASING_RATE), feedSeeds.split());
        trimming.start(Math.max(light, ordinaryRequestsPerSecond / REQUESTS_SHARE), seeds());
        if (intruders != null) {
            intruders.start(Math.ceilDiv(INTRUDERS_RATE * light, LIGHT_RATE), seeds());
        }
    }

    /** For the moment when conditional deletions are likeliest to be left in doubt. Does not wait. */
    public void volley() {
        trimming.volley(seeds());
    }

    public void stop() throws InterruptedException {
        trimming.stop();
        erasing.stop();
        for (Following group : groups) {
            group.stop();
        }
        if (intruders != null) {
            intruders.stop();
        }
    }

    /** After the read-back, which has appended to every stream. */
    public void awaitFeed() throws InterruptedException {
        List<Stream> all = streams();
        all.addAll(population.all());
        for (Following group : groups) {
            group.catchUp(all);
        }
    }

    /** A cluster that is given to the run may have a feed already. */
    private void enableFeed() throws InterruptedException {
        if (!feed().setting().isOn()) {
            operator.ask(new AdminRequest.EnableFeed(FEED_PARTITIONS, FEED_KEEPS.toMillis()), RegistryReply.Feed.class);
        }
        recorder.expect(
                Promise.RECOVERY, Operator.eventually(() -> feed().awaited().isEmpty()), "the feed reaches every node");
    }

    private RegistryReply.Feed feed() throws InterruptedException {
        return operator.ask(new AdminRequest.GetFeed(), RegistryReply.Feed.class);
    }

    @Override
    public void close() {
        groups.forEach(Following::close);
        erasing.close();
        if (intruders != null) {
            intruders.close();
        }
    }
}
