package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each party loses power at each of the five steps, with appends in flight. The move still ends, and loses nothing. */
class CrashAtEachStepTest {
    private static final long SEED = 2;

    enum Party {
        OWNER,
        FOLLOWER,
        SYNC_NODE,
        ALL_SYNC_NODES,
        REGISTRY,
        EVERYTHING
    }

    /** A lone owner skips the sync of a short stream. */
    enum Origin {
        SHORT_ON_ONE_NODE,
        LONG_ON_ONE_NODE,
        ON_THREE_NODES
    }

    /** What a lone owner goes through if it stays in the quorum. Its promises are seen by no other node. */
    enum Moment {
        PROMISING_JOINT,
        JOINT_MARK_SENT,
        PROMOTION_ASKED,
        PROMOTED,
        PROMISING_TERM_0,
        TERM_0_MARK_SENT
    }

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d", "e", "f");

    static Stream<Arguments> cases() {
        return Stream.of(Origin.values())
                .flatMap(origin -> Stream.of(Move.Step.values())
                        .filter(step -> step != Move.Step.SYNC || origin != Origin.SHORT_ON_ONE_NODE)
                        .flatMap(step -> Stream.of(Party.values())
                                .filter(party -> party != Party.FOLLOWER || origin == Origin.ON_THREE_NODES)
                                .map(party -> Arguments.of(party, step, origin))));
    }

    static Stream<Arguments> casesOfAnOwnerThatStays() {
        return Stream.of(Origin.SHORT_ON_ONE_NODE, Origin.LONG_ON_ONE_NODE)
                .flatMap(origin -> Stream.of(Moment.values())
                        .flatMap(moment -> Stream.of(Party.values())
                                .filter(party -> party != Party.FOLLOWER)
                                .map(party -> Arguments.of(party, moment, origin))));
    }

    @ParameterizedTest(name = "{0} at {1}, {2}")
    @MethodSource("cases")
    void theMoveEndsAndLosesNothing(Party party, Move.Step step, Origin origin) {
        var stream = streamFrom(origin);
        var traffic = new Traffic(cluster, stream, ofMillis(20));
        var move = new Move(cluster, stream, "d", "e", "f");
        move.runTo(step);
        assertThat(move.steps().contains(Move.Step.SYNC))
                .isEqualTo(origin != Origin.SHORT_ON_ONE_NODE && step != Move.Step.PLAN);

        crashAndFinish(party, move, traffic);
    }

    @ParameterizedTest(name = "{0} at {1}, {2}")
    @MethodSource("casesOfAnOwnerThatStays")
    void soItDoesAroundTheBallotsThatNobodyVotesFor(Party party, Moment moment, Origin origin) {
        var stream = streamFrom(origin);
        var traffic = new Traffic(cluster, stream, ofMillis(20));
        var move = new Move(cluster, stream, "a", "d", "e");
        switch (moment) {
            case PROMISING_JOINT -> runUntilTheOwnerCounts("moves_joint_total");
            case JOINT_MARK_SENT -> move.runTo(Move.Step.JOINT);
            case PROMOTION_ASKED -> move.runTo(Move.Step.PROMOTE);
            case PROMOTED -> move.runTo(Move.Step.SETTLE);
            case PROMISING_TERM_0 -> runUntilTheOwnerCounts("first_terms_total");
            case TERM_0_MARK_SENT -> runUntilTermZeroIsSent();
        }
        assertThat(move.steps().contains(Move.Step.SYNC)).isEqualTo(origin == Origin.LONG_ON_ONE_NODE);

        crashAndFinish(party, move, traffic);
    }

    private SimStream streamFrom(Origin origin) {
        var stream = cluster.createStreamOn("a");
        if (origin == Origin.ON_THREE_NODES) {
            stream.moveAndAwaitSettled("a", "b", "c");
        } else if (origin == Origin.LONG_ON_ONE_NODE) {
            stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        }
        stream.appendAndAwaitAck("from before");
        return stream;
    }

    private void runUntilTheOwnerCounts(String counter) {
        cluster.runUntil(() -> cluster.node("a").stats().getOrDefault(counter, 0L) > 0);
    }

    private void runUntilTermZeroIsSent() {
        AtomicBoolean sent = new AtomicBoolean();
        cluster.onSentTo((_, message) -> sent.compareAndSet(
                false,
                message.body() instanceof StreamMessage.Replicate replicate
                        && replicate.ballot().term() == 0));
        cluster.runUntil(sent::get);
    }

    private void crashAndFinish(Party party, Move move, Traffic traffic) {
        crash(party);
        cluster.runFor(ofSeconds(3));
        cluster.heal();

        move.runToTheEnd();
        traffic.finishWithNothingLost();
        cluster.healAndVerify();
    }

    private void crash(Party party) {
        switch (party) {
            case OWNER -> cluster.node("a").crash();
            case FOLLOWER -> cluster.node("b").crash();
            case SYNC_NODE -> cluster.node("d").crash();
            case ALL_SYNC_NODES ->
                List.of("d", "e", "f").forEach(name -> cluster.node(name).crash());
            case REGISTRY -> cluster.registry().stop();
            case EVERYTHING -> {
                cluster.nodes().forEach(SimNode::crash);
                cluster.registry().stop();
            }
        }
    }
}
