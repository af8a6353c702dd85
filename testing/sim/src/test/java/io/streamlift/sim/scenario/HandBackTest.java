package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * P5 at factor 1, for an append that takes one round. The witnesses of the owner, a, get its events while it flushes them. A disk that lacks
 * only those is made whole, and no power cut makes a good disk look old.
 */
class HandBackTest {
    private SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
    private SimNode a = cluster.node("a");
    private SimStream stream = begin();

    @Test
    void anAppendWaitsForOneFlushAndNotForTwo() {
        Duration step = ofMillis(10);
        cluster.nodes().forEach(node -> node.disk().slowTo(step, step));

        var append = stream.append("quick");
        // The write and its flush are a step each.
        cluster.runFor(step.multipliedBy(7).dividedBy(2));

        assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
    }

    @Test
    void itStillWaitsForTheOwnersOwn() {
        a.disk().stall();

        var append = stream.append("only the witnesses have it");
        cluster.runFor(ofMillis(400));

        assertThat(holders()).isNotEmpty();
        assertThat(append).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void aDiskThatLacksOnlyTheLastFlushIsMadeWhole(int nodes) {
        use(nodes);
        putBackADiskThatLacksTheLastAppend();

        a.start();

        requireWhole();
        assertThat(count("events_taken_back_total")).isEqualTo(1);
        cluster.healAndVerify();
    }

    @Test
    void soItIsAfterAPowerCutOfEveryMachine() {
        putBackADiskThatLacksTheLastAppend();
        cluster.nodes().forEach(SimNode::crash);

        cluster.nodes().forEach(SimNode::start);

        requireWhole();
        cluster.healAndVerify();
    }

    @Test
    void andIfTheWitnessesJournalsHaveBeenRecycledSince() {
        use(3);
        putBackADiskThatLacksTheLastAppend();
        cluster.runFor(ofSeconds(30));
        List<SimNode> holders = holders();
        assertThat(holders).isNotEmpty();
        holders.forEach(SimNode::crash);

        cluster.nodes().forEach(SimNode::start);

        requireWhole();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMachineThatDidNotRebootDoesNotLetTheDiskPassWithoutIt(boolean memoryIsPutBackToo) {
        cluster.registry().stop();
        Backup backup = a.backUp();
        Runnable putBack = memoryIsPutBackToo ? a.snapshotWithMemory() : () -> a.restoreWithoutReboot(backup);
        stream.appendAndAwaitAck("last");

        putBack.run();
        cluster.registry().start();
        a.start();

        cluster.runFor(ofSeconds(20));
        if (!stream.isLost()) {
            requireWhole();
        }
    }

    @Test
    void theOnlyPeerThatHoldsItIsWaitedForAcrossRestartsOfTheOwner() {
        use(3);
        SimNode c = cluster.node("c");
        cluster.node("b").killProcess();
        putBackADiskThatLacksTheLastAppend();
        c.crash();
        cluster.node("b").start();
        for (int boot = 0; boot < 2; boot++) {
            a.crash();
            a.start();
            cluster.runFor(ofSeconds(20));
            assertThat(stream.tryReadAll()).isEmpty();
        }

        c.start();

        requireWhole();
    }

    /** The registry has already named the next panel, but the node has not heard of it. */
    @Test
    void aPanelThatIsBeingReplacedHandsItBackToo() {
        use(2);
        cluster.registry().endpoint().to(a.endpoint()).cut(Wire.Cut.DROPS);
        cluster.node("b").endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.DROPS);
        cluster.runFor(ofSeconds(10));
        a.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.DROPS);
        cluster.runFor(ofSeconds(1));
        Backup backup = a.backUp();
        stream.appendAndAwaitAck("last");

        a.restore(backup);
        cluster.network().heal();
        a.start();

        requireWhole();
    }

    @Test
    void aWitnessWhoseDiskIsFullHoldsItAllTheSame() {
        use(2);
        SimNode b = cluster.node("b");
        b.disk().setCapacity(b.disk().usedBytes());
        putBackADiskThatLacksTheLastAppend();
        b.crash();

        b.start();
        a.start();

        requireWhole();
    }

    /** One witness was out of reach when the owner came back, and offers the event only after the stream has been deleted. */
    @Test
    void aLateOfferBringsNothingBack() {
        stream.appendAndAwaitAck("last");
        SimNode late = holders().getFirst();
        late.crash();
        a.crash();
        a.start();
        requireWhole();
        stream.retainAndAwait(new RetentionChange(Request.END, null, true));

        late.start();
        cluster.runFor(ofSeconds(5));

        assertThat(holders()).isEmpty();
        assertThat(count("events_taken_back_total")).isZero();
        cluster.healAndVerify();
    }

    @Test
    void everyStreamOfEveryLoopGetsItsEventsBack() {
        List<SimStream> streams = IntStream.range(0, 12)
                .mapToObj(_ -> cluster.createStreamOn("a"))
                .toList();
        streams.forEach(each -> each.appendAndAwaitAck("base"));
        cluster.runFor(ofSeconds(2));
        cluster.registry().stop();
        Backup backup = a.backUp();
        a.disk().stall();
        var appends = streams.stream().map(each -> each.append("last")).toList();
        cluster.runFor(ofMillis(50));
        a.disk().recover();
        appends.forEach(append -> assertThat(cluster.await(append)).isEqualTo(SimClient.Outcome.STORED));

        a.restore(backup);
        cluster.registry().start();
        a.start();
        cluster.runFor(ofSeconds(5));

        streams.forEach(each -> assertThat(each.readAll()).containsExactly("base", "last"));
        cluster.healAndVerify();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
    void aPowerCutAtAnyMomentOfTheFlushLeavesTheDiskGood(int moment) {
        a.disk().slowTo(ofMillis(10), ofMillis(10));
        var append = stream.append("cut short");
        cluster.runFor(ofMillis(3L * moment));
        int id = a.id();

        a.crash();
        a.disk().recover();
        a.start();
        cluster.runFor(ofSeconds(5));

        assertThat(a.id()).isEqualTo(id);
        assertThat(cluster.await(append)).isEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.readAll()).containsExactly("base", "cut short");
        cluster.healAndVerify();
    }

    @Test
    void aWitnessThatCannotReachTheOwnerHandsItBackThroughTheRegistry() {
        use(3);
        putBackADiskThatLacksTheLastAppend();
        holders().forEach(holder -> cluster.cut(a.endpoint(), holder.endpoint()));
        a.start();
        cluster.runFor(ofSeconds(5));

        requireWhole();
    }

    @Test
    void nothingIsServedWhileTheWitnessHasNoWayToHandItBack() {
        use(3);
        putBackADiskThatLacksTheLastAppend();
        holders().forEach(holder -> cluster.cut(a.endpoint(), holder.endpoint()));
        a.start();
        cluster.runUntil(a::isServing);
        holders().forEach(holder -> cluster.cut(cluster.registry().endpoint(), holder.endpoint()));
        cluster.runFor(ofSeconds(20));

        assertThat(stream.tryReadAll()).isEmpty();
        assertThat(cluster.await(stream.append("too soon"))).isEqualTo(SimClient.Outcome.REFUSED);

        cluster.network().heal();
        requireWhole();
    }

    /** The disk that took the event back never reached the registry, so the same copy is as good as it was, and needs the event again. */
    @Test
    void theWitnessKeepsTheEventUntilTheRegistryKnowsOfTheDiskThatTookIt() {
        use(3);
        Backup backup = putBackADiskThatLacksTheLastAppend();
        holders().forEach(holder -> cluster.cut(a.endpoint(), holder.endpoint()));
        a.start();
        cluster.runUntil(a::isServing);
        a.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.DROPS);
        cluster.registry().stop();
        cluster.network().heal();
        cluster.runUntil(() -> count("events_taken_back_total") == 1);
        cluster.runFor(ofSeconds(20));

        a.restore(backup);
        cluster.registry().start();
        a.start();
        cluster.runFor(ofSeconds(20));

        assertThat(stream.tryReadAll().orElse(List.of("base", "last"))).containsExactly("base", "last");
    }

    @Test
    void aFalseVouchDoesNotOutrunAWitnessThatRuns() {
        use(3);
        putBackADiskThatLacksTheLastAppend();
        List<SimNode> holders = holders();
        holders.forEach(holder -> cluster.cut(a.endpoint(), holder.endpoint()));
        a.start();
        cluster.runUntil(a::isServing);

        cluster.vouching().vouch();
        cluster.runFor(ofSeconds(1));
        cluster.network().heal();

        requireWhole();
    }

    @Test
    void aVouchEndsTheWaitForOneThatCannotHandBack() {
        use(3);
        stream.appendAndAwaitAck("last");
        a.crash();
        holders().forEach(holder -> cluster.cut(a.endpoint(), holder.endpoint()));
        a.start();
        cluster.runUntil(a::isServing);
        holders().forEach(holder -> cluster.cut(cluster.registry().endpoint(), holder.endpoint()));
        cluster.runFor(ofSeconds(10));
        assertThat(stream.tryReadAll()).isEmpty();

        cluster.vouching().vouch();

        requireWhole();
    }

    @Test
    void aStreamThatIsBeingCopiedIsMadeWholeToo() {
        use(4);
        stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        cluster.node("d").pause();
        new Move(cluster, stream, "a", "b", "d").runTo(Move.Step.SYNC);
        cluster.runFor(ofMillis(300));
        putBackADiskThatLacksTheLastAppend();

        a.start();
        cluster.heal();
        cluster.runFor(ofSeconds(10));

        assertThat(stream.readAll()).containsExactly("base", Move.TOO_LONG_TO_SKIP_SYNC, "last");
        cluster.healAndVerify();
    }

    @Test
    void anEventThatIsTooLargeToCarryIsWitnessedByItsPosition() {
        cluster.registry().stop();
        Backup backup = a.backUp();
        stream.appendAndAwaitAck("x".repeat(40_000));
        assertThat(holders()).isEmpty();

        a.restore(backup);
        cluster.registry().start();
        a.start();
        cluster.runFor(ofSeconds(20));

        assertThat(stream.isLost()).isTrue();
    }

    /** The small one could not be taken back, since the large one before it would be missing. */
    @Test
    void soIsOneThatFollowsItIntoTheSameFlush() {
        cluster.registry().stop();
        Backup backup = a.backUp();
        a.disk().stall();
        var large = stream.append("x".repeat(40_000));
        cluster.runFor(ofMillis(50));
        var small = stream.append("small");
        cluster.runFor(ofMillis(50));
        cluster.nodes().stream().filter(node -> !node.equals(a)).forEach(SimNode::pause);
        a.disk().recover();
        cluster.runFor(ofMillis(300));
        assertThat(List.of(large, small)).noneMatch(append -> append.isDone());

        cluster.nodes().stream().filter(node -> !node.equals(a)).forEach(SimNode::resume);
        assertThat(cluster.await(small)).isEqualTo(SimClient.Outcome.STORED);
        a.restore(backup);
        cluster.registry().start();
        a.start();
        cluster.runFor(ofSeconds(20));

        assertThat(stream.isLost()).isTrue();
    }

    @Test
    void witnessesHoldEventsForASecondOrSoAndThenTheDiskFromBeforeIsOld() {
        cluster.registry().stop();
        Backup backup = a.backUp();
        stream.appendAndAwaitAck("last");
        assertThat(holders()).isNotEmpty();

        cluster.runFor(ofMillis(1_200));
        assertThat(holders()).isEmpty();

        a.restore(backup);
        cluster.registry().start();
        a.start();
        cluster.runFor(ofSeconds(20));
        assertThat(stream.isLost()).isTrue();
    }

    @Test
    void theyKeepThoseOfARetiredOwnerUntilItsStreamsAreRecovered() {
        stream.appendAndAwaitAck("last");
        a.crash();
        cluster.runFor(ofSeconds(10));
        assertThat(holders()).isNotEmpty();

        a.retire();
        cluster.runFor(ofSeconds(2));
        assertThat(holders()).isNotEmpty();

        stream.recover(stream.planRecovery(List.of()), cluster.node("b"));
        // A witness asks about a retired node at least once a minute.
        cluster.runFor(ofSeconds(63));

        assertThat(holders()).isEmpty();
    }

    @Test
    void readsCauseNoFlushAnywhereAndAskOnlyAsManyAsAreNeeded() {
        // An answer that takes three round trips is rightly hedged. These are too long for a hiccup to cause that.
        cluster.nodes().forEach(node -> node.endpoint().to(a.endpoint()).lagBy(ofMillis(2)));
        for (int read = 0; read < 50; read++) {
            var _ = stream.readAll();
        }
        cluster.runFor(ofSeconds(3));
        long reads = count("reads_total");
        long questions = count("witness_questions_total");
        cluster.nodes().forEach(node -> node.disk().stall());

        for (int read = 0; read < 20; read++) {
            assertThat(stream.tryReadAll()).contains(List.of("base"));
        }

        assertThat(count("registry_witnessings_total")).isZero();
        // All three are asked once a second.
        assertThat(count("witness_questions_total") - questions)
                .isLessThanOrEqualTo(2 * (count("reads_total") - reads) + 1);
    }

    @Test
    void anAppendAsksEveryWitness() {
        assertThat(questionsForTwentyPromptAppends()).isEqualTo(3 * 20);
    }

    @Test
    void aWitnessWhoseDiskHangsDelaysNoAppendAndIsSoonLeftAlone() {
        stream.appendAndAwaitAck("held");
        holders().getFirst().disk().stall();

        // It gets the first question, and then one a second.
        assertThat(questionsForTwentyPromptAppends()).isLessThanOrEqualTo(2 * 20 + 2);
    }

    private long questionsForTwentyPromptAppends() {
        long questions = count("witness_questions_total");
        for (int i = 0; i < 20; i++) {
            var append = stream.append("next");
            cluster.runFor(ofMillis(30));
            assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
        }
        return count("witness_questions_total") - questions;
    }

    private void use(int nodes) {
        cluster = SimulatedCluster.of(
                1, List.of("a", "b", "c", "d", "e").subList(0, nodes).toArray(String[]::new));
        a = cluster.node("a");
        stream = begin();
    }

    private SimStream begin() {
        SimStream created = cluster.createStreamOn("a");
        created.appendAndAwaitAck("base");
        cluster.runFor(ofSeconds(3));
        return created;
    }

    @Test
    void aWitnessThatRestartsAfterItsLastWordStoresNoMoreOfTheRetiredOwner() {
        List<SimNode> witnesses = cluster.nodes().subList(1, 5);
        cluster.runFor(ofSeconds(2));
        a.pause();
        a.retire();
        cluster.runFor(ofSeconds(3));
        for (SimNode witness : witnesses) {
            witness.killProcess();
            witness.start();
            cluster.runUntil(witness::isServing);
        }
        cluster.runFor(ofSeconds(3));
        assertThat(holders()).isEmpty();

        witnesses.forEach(witness -> a.attestLate(witness, new byte[1]));
        cluster.runFor(ofMillis(200));

        assertThat(holders()).isEmpty();
    }

    private Backup putBackADiskThatLacksTheLastAppend() {
        cluster.registry().stop();
        Backup backup = a.backUp();
        stream.appendAndAwaitAck("last");
        a.restore(backup);
        cluster.registry().start();
        return backup;
    }

    private List<SimNode> holders() {
        return cluster.nodes().stream().filter(SimNode::holdsOthersEvents).toList();
    }

    private long count(String counter) {
        return a.stats().getOrDefault(counter, 0L);
    }

    private void requireWhole() {
        cluster.runFor(ofSeconds(5));
        assertThat(stream.readAll()).containsExactly("base", "last");
        assertThat(cluster.await(stream.send(stream.prepare(1, "second winner"))))
                .isNotEqualTo(SimClient.Outcome.STORED);
    }
}
