package io.streamlift.sim.cluster;

import io.streamlift.backup.mirror.Link;
import io.streamlift.backup.mirror.Mirror;
import io.streamlift.backup.mirror.Promotion;
import io.streamlift.client.core.ClientCore;
import io.streamlift.feed.core.Driver;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A process with a client of each cluster, which runs the real mirror or a real promotion. Its calls may fail, be repeated or be held up. */
final class MirrorProcess {
    private static final long TIMEOUT_MILLIS = 5_000;

    private final TwoClusters clusters;
    private final Dice dice;
    private final SimClient toSource;
    private final SimClient toStandby;
    private final Driver driver;
    private boolean alive = true;
    private long skewMillis;
    private @Nullable List<Runnable> heldChanges;

    MirrorProcess(TwoClusters clusters, String name) {
        this.clusters = clusters;
        dice = clusters.world.forkDice();
        toSource = new SimClient(clusters.source, name, true);
        toStandby = new SimClient(clusters.standby, name, true);
        Driver plain = toSource.driver(dice.anyLong());
        driver = new Driver(
                plain.client(),
                plain.clockMillis(),
                plain.random(),
                (millis, task) -> clusters.world.after(Duration.ofMillis(millis), () -> run(task)));
    }

    /** Completes, exceptionally, with whatever ends it. */
    CompletableFuture<Boolean> mirror(String prefix) {
        return begin().thenCompose(_ -> Mirror.start(
                        linkOf(toSource),
                        linkOf(toStandby),
                        driver,
                        () -> clusters.wallMillis() + skewMillis,
                        new Mirror.Options(prefix, 0, TIMEOUT_MILLIS),
                        () -> clusters.settings,
                        _ -> {}))
                .thenCompose(Mirror::ended);
    }

    /** Says whether it has opened every stream. */
    CompletableFuture<Boolean> promote(boolean acceptsIncomplete) {
        var promotion = new Promotion(
                linkOf(toStandby),
                TIMEOUT_MILLIS,
                acceptsIncomplete,
                new SplittableRandom(dice.anyLong()),
                clusters::wallMillis,
                driver.timer());
        List<StreamName> failed = new ArrayList<>();
        var listener = new Promotion.Listener() {
            @Override
            public void opened(StreamName stream) {}

            @Override
            public void failed(StreamName stream, String reason) {
                failed.add(stream);
            }
        };
        return begin().thenCompose(_ -> promotion.begin())
                .thenCompose(last -> promotion.openStreams(last.prefix(), listener))
                .thenCompose(_ -> failed.isEmpty()
                        ? promotion.finish().thenApply(_ -> true)
                        : CompletableFuture.completedFuture(false));
    }

    /** The calls that are held up stay on their way. */
    void kill() {
        alive = false;
        resume();
        toSource.close();
        clusters.world.after(TwoClusters.LONGEST_DELAY, toStandby::close);
    }

    void skewClock(Duration skew) {
        skewMillis = skew.toMillis();
    }

    /** From now on, each change of retention waits in the list until it is run. */
    List<Runnable> holdChangesOfRetention() {
        heldChanges = new ArrayList<>();
        return heldChanges;
    }

    void pause() {
        toSource.process().pause();
        toStandby.process().pause();
    }

    void resume() {
        toSource.process().resume();
        toStandby.process().resume();
    }

    /** Gives what mends it. */
    Runnable cutFrom(SimulatedCluster cluster, Wire.Cut kind) {
        SimClient client = cluster.equals(clusters.source) ? toSource : toStandby;
        List<Wire> wires = new ArrayList<>();
        for (SimNode node : cluster.nodes()) {
            wires.add(client.endpoint().to(node.endpoint()));
            wires.add(node.endpoint().to(client.endpoint()));
        }
        wires.forEach(wire -> wire.cut(kind));
        return () -> wires.forEach(Wire::mend);
    }

    private CompletableFuture<Boolean> begin() {
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        run(() -> begun.complete(true));
        return begun;
    }

    private void run(Runnable task) {
        toSource.execute(() -> {
            if (alive) {
                task.run();
            }
        });
    }

    private Link linkOf(SimClient client) {
        ClientCore core = client.driver(0).client();
        return (_, _, call) -> {
            CompletableFuture<Response> answer = new CompletableFuture<>();
            boolean isLost = dice.chance(clusters.callFaults);
            Runnable start = () -> client.execute(() -> call.start(core, response -> {
                Response told = isLost ? new Response.Failure(0, ErrorCode.UNKNOWN, "lost by the test") : response;
                later(() -> run(() -> answer.complete(told)));
            }));
            if (heldChanges != null && isChangingRetention()) {
                heldChanges.add(start);
            } else {
                later(start);
            }
            if (dice.chance(clusters.callFaults)) {
                clusters.world.after(delay(), () -> client.execute(() -> call.start(core, _ -> {})));
            }
            return answer;
        };
    }

    /** A call is opaque, so only its caller shows what it is. */
    private static boolean isChangingRetention() {
        return StackWalker.getInstance()
                .walk(frames ->
                        frames.limit(5).anyMatch(frame -> frame.getMethodName().equals("change")));
    }

    private void later(Runnable task) {
        if (dice.chance(clusters.callFaults)) {
            clusters.world.after(delay(), task);
        } else {
            task.run();
        }
    }

    private Duration delay() {
        return dice.spread(Duration.ofMillis(1), TwoClusters.LONGEST_DELAY);
    }
}
