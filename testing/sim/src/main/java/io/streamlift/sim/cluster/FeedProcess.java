package io.streamlift.sim.cluster;

import io.streamlift.feed.core.Collector;
import io.streamlift.feed.core.Driver;
import io.streamlift.feed.core.GroupDeletion;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.Handler;
import io.streamlift.feed.core.Receipt;
import io.streamlift.feed.core.Room;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A process that runs the feed's real collector, a real worker or the deletion of a group, on a client of its own. */
public final class FeedProcess {
    private static final long DELETE_MILLIS = 20_000;

    private final SimulatedCluster cluster;
    private final String name;
    private final SimClient client;
    private Runnable tick = () -> {};
    private Consumer<Runnable> close = Runnable::run;
    private IntSupplier partitionsHeld = () -> 0;
    private LongSupplier incarnation = () -> GroupWorker.Group.ANY;
    private Supplier<Duration> queueing = () -> Duration.ZERO;
    private Function<FeedItem, Duration> slowness = _ -> Duration.ZERO;
    private Response.@Nullable Failure failure;
    private boolean hasJoined;
    private boolean alive = true;
    private boolean closing;

    private FeedProcess(SimulatedCluster cluster, String name) {
        this.cluster = cluster;
        this.name = name;
        client = new SimClient(cluster, name, true);
        client.execute(this::tick);
    }

    static FeedProcess collector(SimulatedCluster cluster, String name, FeedSetting feed, Dice dice) {
        FeedProcess process = new FeedProcess(cluster, name);
        Collector collector = new Collector(process.client.driver(dice.anyLong()), feed);
        process.tick = collector::tick;
        process.close = collector::close;
        return process;
    }

    /** It deletes the group, unless it is killed first. The outcome is whether the group existed, or the failure. */
    static FeedProcess deleter(
            SimulatedCluster cluster, String name, FeedSetting feed, Dice dice, Consumer<Object> done) {
        FeedProcess process = new FeedProcess(cluster, name);
        Driver driver = process.client.driver(dice.anyLong());
        Consumer<Object> ended = outcome -> {
            if (process.alive) {
                process.kill();
                done.accept(outcome);
            }
        };
        process.run(() ->
                new GroupDeletion(driver, feed, SimFeed.GROUP.name(), DELETE_MILLIS).run(ended::accept, ended::accept));
        return process;
    }

    /** Some items wait for its application, which takes a moment over most, and long over a few. One that dies meanwhile has not handled them. */
    static FeedProcess worker(
            SimulatedCluster cluster, String name, SimFeed feed, GroupWorker.Group group, Room room, Dice dice) {
        FeedProcess process = new FeedProcess(cluster, name);
        Handler handler = new Handler() {
            @Override
            public void handle(FeedItem item, Receipt receipt) {
                long readNanos = cluster.world().nowNanos();
                Duration wait = process.queueing.get();
                if (wait.isZero()) {
                    begin(item, receipt, readNanos);
                } else {
                    cluster.world().after(wait, () -> process.run(() -> begin(item, receipt, readNanos)));
                }
            }

            private void begin(FeedItem item, Receipt receipt, long readNanos) {
                if (process.alive && receipt.begin()) {
                    feed.handing(process, item, readNanos);
                    Duration delay =
                            dice.spread(Duration.ofNanos(10_000), Duration.ofMillis(dice.chance(0.02) ? 3_000 : 5));
                    cluster.world()
                            .after(
                                    delay.plus(process.slowness.apply(item)),
                                    () -> process.run(() -> {
                                        feed.handled(process, item);
                                        receipt.handled();
                                    }));
                }
            }

            @Override
            public void groupExists() {
                process.hasJoined = true;
                feed.joined(process, group);
            }

            @Override
            public void failed(Response.Failure failure) {
                if (process.alive) {
                    process.failure = failure;
                    feed.failed(process, failure);
                }
            }
        };
        GroupWorker worker =
                new GroupWorker(process.client.driver(dice.anyLong()), feed.setting(), 0, group, room, handler);
        process.tick = worker::tick;
        process.close = worker::close;
        process.partitionsHeld = worker::partitionsHeld;
        process.incarnation = worker::incarnation;
        return process;
    }

    /** Gives the time for which each item waits before the application sees it. */
    public void queueItems(Supplier<Duration> wait) {
        queueing = wait;
    }

    /** Gives the time that the application takes over an item, on top of the usual. */
    public void slowItems(Function<FeedItem, Duration> time) {
        slowness = time;
    }

    /** That of the group for which it works, or {@link GroupWorker.Group#ANY} until that exists. */
    public long incarnation() {
        return hasJoined ? incarnation.getAsLong() : GroupWorker.Group.ANY;
    }

    /** Why a worker has ended by itself, if it has. */
    public Response.@Nullable Failure failure() {
        return failure;
    }

    boolean isAlive() {
        return alive;
    }

    String name() {
        return name;
    }

    public int partitionsHeld() {
        return partitionsHeld.getAsInt();
    }

    public void kill() {
        cluster.world().note(client, "is killed");
        alive = false;
        client.process().resume();
        client.close();
    }

    /** Frees its leases first. */
    public void stop() {
        cluster.world().note(client, "stops");
        resume();
        run(() -> {
            closing = true;
            close.accept(this::kill);
        });
    }

    public void pause() {
        cluster.world().note(client, "is paused");
        client.process().pause();
    }

    public void resume() {
        client.process().resume();
    }

    private void run(Runnable task) {
        client.execute(() -> {
            if (alive) {
                task.run();
            }
        });
    }

    private void tick() {
        if (alive && !closing) {
            tick.run();
            cluster.world().after(Duration.ofMillis(Driver.TICK_MILLIS), () -> run(this::tick));
        }
    }
}
