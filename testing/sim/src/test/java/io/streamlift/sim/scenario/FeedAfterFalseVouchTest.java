package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.feed.item.FeedItem;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.FeedProcess;
import io.streamlift.sim.cluster.SimFeed;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** P10: a false vouch gives positions to other events, with no recovery in the record. A group is given those events too. */
class FeedAfterFalseVouchTest {
    @Test
    void aConfirmationThatACollectorHeldAcrossTheVouchHidesNoEvent() {
        Story story = new Story(10);
        FeedProcess late = story.feed.collectors().getFirst();
        story.beginLoss();
        story.stream.appendAndAwaitAck("lost", "lost too");
        story.cluster.runUntil(() -> story.given.containsValue("lost too"));
        late.pause();
        story.vouch();

        story.stream.appendAndAwaitAck("new");
        late.resume();

        story.requireAllGiven();
    }

    @Test
    void aWorkerThatReadsOnInTheNewHistoryGoesBackToWhereThatBegan() {
        Story story = new Story(10);
        FeedProcess collector = story.feed.collectors().getFirst();
        FeedProcess worker = story.feed.workers().getFirst();
        story.beginLoss();
        story.stream.appendAndAwaitAck("lost and given");
        story.cluster.runFor(ofSeconds(1));
        worker.pause();
        story.stream.appendAndAwaitAck("lost and announced");
        story.cluster.runFor(ofSeconds(1));
        collector.pause();
        story.vouch();

        story.stream.appendAndAwaitAck("first", "second");
        worker.resume();
        story.cluster.runUntil(() -> story.given.containsValue("second"));
        collector.resume();

        story.requireAllGiven();
    }

    @Test
    void aWorkerThatHasYetToHearOfTheVouchDropsNoNotice() {
        Story story = new Story(10);
        story.beginLoss();
        story.stream.appendAndAwaitAck("lost", "lost too");
        story.cluster.runUntil(() -> story.given.containsValue("lost too"));
        story.vouch();

        story.stream.appendAndAwaitAck("new");

        story.requireAllGiven();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whoeverIsPausedOrReplacedTheGroupIsGivenTheHistoryThatGoesOn(long seed) {
        Story story = new Story(seed);
        Dice dice = new Dice(seed);
        story.feed.addCollector();
        story.beginLoss();
        story.appendAmongFaults(dice, "lost");
        story.vouch();

        story.appendAmongFaults(dice, "new");
        if (dice.chance(0.5)) {
            story.cluster.node("c").start();
            story.appendAmongFaults(dice, "later");
        }
        if (dice.chance(0.5)) {
            String name = dice.pick(List.of("a", "b"));
            story.cluster.node(name).killProcess();
            story.cluster.node(name).start();
        }

        story.requireAllGiven();
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("feedSeeds", 16));
    }

    /** The stream is on b, c and a, and the feed's own streams are on d, e and f. */
    private static final class Story {
        final SimulatedCluster cluster;
        final SimStream stream;
        final SimFeed feed;

        /** The last event that the group was given at each position. */
        final Map<Long, String> given = new TreeMap<>();

        private Runnable putBack = () -> {};

        Story(long seed) {
            cluster = SimulatedCluster.of(seed, "a", "b", "c", "d", "e", "f");
            stream = cluster.createStreamOn("a");
            stream.moveAndAwaitSettled("b", "c", "a");
            feed = FeedTest.start(cluster, 1, ofDays(1), this::take);
            stream.appendAndAwaitAck("kept");
            cluster.runFor(ofSeconds(3));
        }

        /** What is appended from now on reaches only b and c, and b will forget it. */
        void beginLoss() {
            cluster.registry().stop();
            cluster.node("a").crash();
            Backup old = cluster.node("b").backUp();
            putBack = () -> cluster.node("b").restore(old);
        }

        void vouch() {
            cluster.node("c").crash();
            putBack.run();
            cluster.registry().start();
            List.of("a", "b").forEach(name -> cluster.node(name).start());
            cluster.runFor(ofSeconds(10));
            var _ = cluster.vouching().vouch();
            cluster.runFor(ofSeconds(1));
        }

        void appendAmongFaults(Dice dice, String text) {
            for (int left = dice.between(1, 5); left > 0; left--) {
                stream.appendAndAwaitAck(text + " " + left);
                for (int faults = dice.between(0, 3); faults > 0; faults--) {
                    cluster.runFor(ofMillis(dice.between(1, 400)));
                    strike(dice);
                }
            }
        }

        void requireAllGiven() {
            feed.collectors().forEach(FeedProcess::resume);
            feed.workers().forEach(FeedProcess::resume);
            cluster.runFor(ofSeconds(60));
            List<String> events = stream.readAll();

            assertThat(events).noneMatch(text -> text.startsWith("lost"));
            assertThat(given.values()).startsWith(events.toArray(String[]::new));
        }

        private void strike(Dice dice) {
            FeedProcess victim = dice.pick(dice.chance(0.5) ? feed.collectors() : feed.workers());
            if (dice.chance(0.45)) {
                victim.pause();
            } else if (dice.chance(0.8)) {
                victim.resume();
            } else {
                feed.workers().removeFirst().kill();
                feed.addWorker();
            }
        }

        private void take(FeedItem item) {
            if (item instanceof FeedItem.Events(var _, var events)) {
                events.forEach(stored ->
                        given.put(stored.position(), new String(stored.event().data(), StandardCharsets.UTF_8)));
            }
        }
    }
}
