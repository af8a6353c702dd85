package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;

import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimFeed;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/** A feed whose only partition loses notices by a false vouch, while the leases and the application's stream are whole. */
final class ShortenedPartition {
    final SimulatedCluster cluster = SimulatedCluster.of(12, "a", "b", "c", "d", "e", "f");
    final SimStream stream = cluster.createStreamOn("d");
    final List<FeedItem> items = new ArrayList<>();
    final SimFeed feed;

    ShortenedPartition() {
        stream.moveAndAwaitSettled("d", "e", "f");
        feed = FeedTest.start(cluster, 1, ofDays(1), items::add);
        feed.expectFailure();
        Selection partition = Selection.ofPrefix(feed.setting().partition(0).toString());
        long wave = cluster.startWave(WaveSpec.of(partition, 3).withOnto(List.of("a", "b", "c")));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        stream.appendAndAwaitAck("kept");
        cluster.runFor(ofSeconds(3));
    }

    void closeWorker() {
        feed.workers().removeFirst().stop();
        cluster.runFor(ofSeconds(5));
    }

    /** The partition goes on without the notices that are stored meanwhile. The node that has them stays down. */
    void loseNoticesOf(Runnable meanwhile) {
        cluster.registry().stop();
        cluster.node("a").crash();
        cluster.runFor(ofSeconds(3));
        Backup old = cluster.node("b").backUp();
        meanwhile.run();
        cluster.node("c").crash();
        cluster.node("b").restore(old);
        cluster.registry().start();
        List.of("a", "b").forEach(name -> cluster.node(name).start());
        cluster.runFor(ofSeconds(10));
        var _ = cluster.vouching().vouch();
        cluster.runFor(ofSeconds(5));
    }

    void appendAndAnnounce(String text) {
        stream.appendAndAwaitAck(text);
        cluster.runFor(ofSeconds(5));
    }
}
