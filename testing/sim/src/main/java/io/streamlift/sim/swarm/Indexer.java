package io.streamlift.sim.swarm;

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
 * collectors and workers are killed, stopped and paused. Between storms it is sometimes replaced by a new one.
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
            IntStream.range(0, dice.between(1, 2)).forEach(_ -> enabled.addCollector());
            startWorkersOnceActive(enabled);
        }
    }

    private void startWorkersOnceActive(SimFeed enabled) {
        if (!enabled.equals(feed)) {
            return;
        }
        if (enabled.isActive()) {
            IntStream.range(0, dice.between(1, 3)).forEach(_ -> enabled.addWorker());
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
            present.addWorker(new SimRoom(dice.chance(0.5) ? 0 : 8 << 20));
        } else {
            present.addCollector();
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
