package io.streamlift.sim.swarm;

import io.streamlift.feed.core.GroupWorker;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.FeedProcess;
import io.streamlift.sim.cluster.SimFeed;
import io.streamlift.sim.cluster.SimRoom;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Violation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The application that follows the feed, in half of the seeds. The feed is enabled before a storm or in the midst of one, and its
 * collectors and workers are killed, stopped and paused. Workers also come and go, and the group is deleted and made anew. Between storms it is sometimes replaced by a new one.
 */
final class Indexer {
    private static final double SHARE_OF_SEEDS = 0.5;
    private static final Duration KEEP = Duration.ofDays(3);
    private static final Duration POLL = Duration.ofMillis(50);

    private final SimulatedCluster cluster;
    private final Mix mix;
    private final Dice dice;
    private boolean follows;
    private @Nullable SimFeed feed;
    private boolean storming;

    /** Its dice are not the world's, so that a seed in which it does nothing runs as it would without it. */
    Indexer(SimulatedCluster cluster, Mix mix, long seed) {
        this.cluster = cluster;
        this.mix = mix;
        dice = new Dice(Long.rotateLeft(~seed, 41));
        follows = dice.chance(SHARE_OF_SEEDS);
    }

    /** The cluster must be at rest. */
    void prepareStorm() {
        if (feed != null && (feed.isBroken() || dice.chance(0.15))) {
            feed.disable();
            feed = null;
        }
        if (follows && feed == null && dice.chance(0.7)) {
            enable();
            cluster.runFor(Duration.ofSeconds(2));
        }
    }

    void beginStorm() {
        if (!follows) {
            return;
        }
        storming = true;
        if (feed == null) {
            later(mix.moment(dice), this::enable);
        }
        for (int faults = dice.between(0, 6); faults > 0; faults--) {
            later(mix.moment(dice), this::strike);
        }
        for (int changes = dice.between(0, 3); changes > 0; changes--) {
            later(mix.moment(dice), dice.chance(0.3) ? this::resetGroup : this::scale);
        }
    }

    void endStorm() {
        storming = false;
        if (feed != null) {
            feed.collectors().forEach(FeedProcess::resume);
            feed.workers().forEach(FeedProcess::resume);
        }
    }

    /** A feed that no node had heard of is gone, and one whose end they had not heard of is back. */
    void afterRebuild() {
        var present = (RegistryReply.Feed) cluster.registry().administer(new AdminRequest.GetFeed());
        if (feed == null) {
            cluster.registry().administer(new AdminRequest.DisableFeed());
        } else if (!present.setting().equals(feed.setting())) {
            if (feed.hasGroup()) {
                throw new Violation(
                        "P10", "the rebuild has replaced a feed that has a group with " + present.setting());
            }
            feed.disable();
            feed = null;
        }
    }

    /** The drills that follow the storms count on a cluster that nobody else uses. */
    void finish() {
        follows = false;
        if (feed != null) {
            feed.disable();
            feed = null;
        }
    }

    private void enable() {
        SimFeed enabled = SimFeed.enable(cluster, dice.between(1, 3), KEEP);
        feed = enabled;
        if (enabled != null) {
            enabled.replaceEndedWorkers();
            IntStream.range(0, dice.between(1, 2)).forEach(_ -> enabled.addCollector());
            startWorkersOnceActive(enabled);
        }
    }

    private void startWorkersOnceActive(SimFeed enabled) {
        if (!enabled.equals(feed)) {
            return;
        }
        if (enabled.isActive()) {
            IntStream.range(0, dice.between(1, 3)).forEach(_ -> slowDown(enabled.addWorker()));
        } else {
            cluster.world().after(POLL, () -> startWorkersOnceActive(enabled));
        }
    }

    private void strike() {
        SimFeed present = feed;
        if (present == null) {
            return;
        }
        boolean ofWorker = !present.workers().isEmpty() && dice.chance(0.5);
        List<FeedProcess> processes = ofWorker ? present.workers() : present.collectors();
        FeedProcess victim = dice.pick(processes);
        if (dice.chance(0.4)) {
            cluster.count("feed_processes_paused");
            victim.pause();
            later(mix.faultLength(dice), victim::resume);
            return;
        }
        cluster.count(ofWorker ? "feed_workers_ended" : "feed_collectors_ended");
        processes.remove(victim);
        if (dice.chance(0.7)) {
            victim.kill();
        } else {
            victim.stop();
        }
        if (ofWorker) {
            long incarnation = dice.chance(0.5) ? victim.incarnation() : GroupWorker.Group.ANY;
            slowDown(present.addWorker(new SimRoom(dice.chance(0.5) ? 0 : 8 << 20), incarnation));
        } else {
            present.addCollector();
        }
    }

    private void scale() {
        SimFeed present = feed;
        if (present == null || present.workers().isEmpty()) {
            return;
        }
        if (present.workers().size() > 1 && dice.chance(0.4)) {
            present.workers().removeLast().stop();
        } else {
            slowDown(present.addWorker());
        }
    }

    /** Some deletions are killed halfway. */
    private void resetGroup() {
        if (feed != null && feed.hasGroup()) {
            FeedProcess deleter = feed.deleteGroup(_ -> {});
            if (dice.chance(0.4)) {
                later(dice.spread(Duration.ofMillis(1), Duration.ofMillis(200)), deleter::kill);
            }
        }
    }

    /** In a storm, some workers' items wait in a queue, and so are still there when their partition is taken. */
    private void slowDown(FeedProcess worker) {
        if (dice.chance(0.5)) {
            Dice own = dice.fork();
            worker.queueItems(() -> storming && own.chance(0.3)
                    ? own.spread(Duration.ofMillis(10), Duration.ofSeconds(8))
                    : Duration.ZERO);
        }
    }

    private void later(Duration delay, Runnable action) {
        cluster.world().after(delay, () -> {
            if (storming) {
                action.run();
            }
        });
    }
}
