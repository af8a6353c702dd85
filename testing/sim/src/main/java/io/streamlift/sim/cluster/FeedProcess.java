package io.streamlift.sim.cluster;

import io.streamlift.feed.core.Collector;
import io.streamlift.feed.core.Driver;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.Handler;
import io.streamlift.feed.core.Room;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** A process that runs the feed's real collector, or a real worker, on a client of its own. */
public final class FeedProcess {
    private final SimulatedCluster cluster;
    private final SimClient client;
    private Runnable tick = () -> {};
    private Consumer<Runnable> close = Runnable::run;
    private IntSupplier partitionsHeld = () -> 0;
    private boolean alive = true;
    private boolean closing;

    private FeedProcess(SimulatedCluster cluster, String name) {
        this.cluster = cluster;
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

    /** Its application takes a moment over most items, and long over a few. One that dies meanwhile has not handled them. */
    static FeedProcess worker(SimulatedCluster cluster, String name, SimFeed feed, Room room, Dice dice) {
        FeedProcess process = new FeedProcess(cluster, name);
        Handler handler = new Handler() {
            @Override
            public void handle(FeedItem item, Runnable handled) {
                if (process.alive) {
                    feed.handing(name, item);
                    Duration delay =
                            dice.spread(Duration.ofNanos(10_000), Duration.ofMillis(dice.chance(0.02) ? 3_000 : 5));
                    cluster.world()
                            .after(
                                    delay,
                                    () -> process.run(() -> {
                                        feed.handled(item);
                                        handled.run();
                                    }));
                }
            }

            @Override
            public void groupExists() {
                feed.groupExists();
            }

            @Override
            public void failed(Response.Failure failure) {
                if (process.alive) {
                    feed.failed(name, failure);
                }
            }
        };
        GroupWorker worker =
                new GroupWorker(process.client.driver(dice.anyLong()), feed.setting(), 0, SimFeed.GROUP, room, handler);
        process.tick = worker::tick;
        process.close = worker::close;
        process.partitionsHeld = worker::partitionsHeld;
        return process;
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
