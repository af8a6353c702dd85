package io.streamlift.server;

import io.streamlift.node.Node;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.server.loop.Loop;
import io.streamlift.server.loop.MachineLoad;
import io.streamlift.server.warmup.ApiWarmUp;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.disk.DiskStorage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When a node's warm-ups run, and what waits for them. Those that are wanted are asked for before the node starts. See journal/warming-up.md. */
public final class WarmUps {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUps.class);
    private static final long PROOF_PATIENCE_MILLIS = 30_000;
    private static final long JOIN_PATIENCE_MILLIS = 30_000;
    private static final long API_PATIENCE_MILLIS = 10_000;
    private static final long PROOF_CHECK_MILLIS = 500;

    private final Node node;
    private final NodeStorage storage;
    private final Loop timers;
    private final CompletableFuture<?> serving;
    private final SpareTime spareTime;
    private CompletableFuture<?> mayBoot = CompletableFuture.completedFuture(true);
    private volatile boolean apisAreCold;

    WarmUps(Node node, NodeStorage storage, MachineLoad machine, Loop timers, CompletableFuture<?> serving) {
        this.node = node;
        this.storage = storage;
        this.timers = timers;
        this.serving = serving;
        spareTime = new SpareTime(
                this::requestsServed,
                () -> node.stats().snapshot().getOrDefault("fitness", 0L) == Fitness.FIT.ordinal(),
                machine::idleCores,
                new ForegroundLoad()::busiestShare);
    }

    /**
     * Runs the rehearsal on a thread of its own, once the node has compared its replicas with its peers'. A dead peer may put that off for
     * good, so it waits at most {@link #PROOF_PATIENCE_MILLIS} after the node serves. The rehearsal must often run what it is given, which
     * waits for as long as clients need the processors.
     *
     * <p>A node with one core may never have time for it once it has clients. So if that node is new, and no stream waits for it, it
     * rehearses first, and joins the cluster afterwards or after {@link #JOIN_PATIENCE_MILLIS}.
     */
    public void forWaves(boolean mayDelayJoin, Consumer<Runnable> rehearsal) {
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        Thread thread = Thread.ofPlatform().name("warm-up").daemon().unstarted(() -> {
            rehearse(rehearsal);
            ended.complete(true);
        });
        if (mayDelayJoin && Runtime.getRuntime().availableProcessors() == 1 && isNew()) {
            LOG.info(
                    "This new node has one core, so it warms up for up to {} s before it joins",
                    JOIN_PATIENCE_MILLIS / 1000);
            mayBoot = ended.completeOnTimeout(false, JOIN_PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
            thread.start();
        } else {
            var _ = serving.thenRun(() -> awaitProof(PROOF_PATIENCE_MILLIS, thread::start));
        }
    }

    /**
     * Warms HTTP and gRPC up while the node boots. The HTTP port says that the node is starting until that ends, or until the native port
     * has served for {@link #API_PATIENCE_MILLIS}.
     */
    public void forApis() {
        apisAreCold = true;
        var _ = serving.thenRun(() -> timers.schedule(API_PATIENCE_MILLIS, () -> apisAreCold = false));
        Thread.ofPlatform().name("api-warm-up").daemon().start(() -> {
            try {
                List<String> failed = ApiWarmUp.run();
                if (!failed.isEmpty()) {
                    LOG.info("The warm-up of HTTP and gRPC got no proper answer to {}", failed);
                }
            } catch (IOException | RuntimeException e) {
                LOG.info("The warm-up of HTTP and gRPC failed, so their first requests will be slow: {}", e.toString());
            } finally {
                apisAreCold = false;
            }
        });
    }

    void whenNodeMayBoot(Runnable boot) {
        var _ = mayBoot.thenRun(boot);
    }

    boolean holdApisBack() {
        return apisAreCold;
    }

    private void rehearse(Consumer<Runnable> rehearsal) {
        try {
            List.of(NodeInfo.class, DiskStorage.class, Node.class, NodeServer.class)
                    .forEach(member -> ClassPreloader.loadJarOf(member, this::giveWay));
            rehearsal.accept(this::giveWay);
            // What it leaves behind has grown old, and an idle node would keep that for good.
            giveWay();
            System.gc();
        } catch (RuntimeException | AssertionError e) {
            LOG.warn("The warm-up failed. That is a bug, but costs this node only speed", e);
        }
    }

    private void giveWay() {
        if (serving.isDone()) {
            spareTime.await();
        }
    }

    private boolean isNew() {
        try {
            return storage.identity() == null;
        } catch (RuntimeException damaged) {
            return false; // The boot deals with that.
        }
    }

    /** Batches count the work of a follower too. */
    private long requestsServed() {
        Map<String, Long> stats = node.stats().snapshot();
        return stats.getOrDefault("journal_batches_total", 0L) + stats.getOrDefault("reads_total", 0L);
    }

    private void awaitProof(long leftMillis, Runnable task) {
        if (leftMillis <= 0 || node.stats().snapshot().getOrDefault("peers_to_compare", 0L) == 0) {
            task.run();
        } else {
            timers.schedule(PROOF_CHECK_MILLIS, () -> awaitProof(leftMillis - PROOF_CHECK_MILLIS, task));
        }
    }
}
