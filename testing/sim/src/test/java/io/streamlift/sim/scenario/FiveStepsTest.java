package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plan, sync, joint, promote and settle, and the abort that can take the place of the last two. */
class FiveStepsTest {
    private static final long SEED = 1;

    @Test
    void acknowledgedEventsSurviveTheOwnerOnceTheStreamHasGrown() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c");
        var stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        var move = new Move(cluster, stream, "a", "b", "c");
        move.runTo(Move.Step.SYNC);
        stream.appendAndAwaitAck("second");
        move.runToTheEnd();

        cluster.node("a").wipeDisk();

        assertThat(move.steps()).containsExactly(Move.Step.values());
        assertThat(stream.record().epoch()).isEqualTo(3);
        assertThat(stream.readAll()).containsExactly(Move.TOO_LONG_TO_SKIP_SYNC, "second");
        cluster.healAndVerify();
    }

    @Test
    void soDoThoseOfAShortStreamWhichIsNeverSynced() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c");
        var stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        var move = new Move(cluster, stream, "a", "b", "c");
        move.runTo(Move.Step.JOINT);
        stream.appendAndAwaitAck("second");
        move.runToTheEnd();

        cluster.node("a").wipeDisk();

        assertThat(move.steps()).containsExactly(Move.Step.PLAN, Move.Step.JOINT, Move.Step.PROMOTE, Move.Step.SETTLE);
        assertThat(stream.record().epoch()).isEqualTo(3);
        assertThat(stream.readAll()).containsExactly("first", "second");
        cluster.healAndVerify();
    }

    @ParameterizedTest(name = "{0} to {1}")
    @CsvSource({
        "a,b",
        "a,ab",
        "a,def",
        "a,abcde",
        "ab,cd",
        "abc,a",
        "abc,d",
        "abc,bcd",
        "abc,def",
        "abcd,ef",
        "abcde,abc",
        "abcde,bcdef"
    })
    void anyQuorumBecomesAnyOtherUnderLoadAndATailNoticesNothing(String from, String to) {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d", "e", "f");
        var stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled(from.split("", from.length()));
        var tail = stream.subscribe(0);
        var traffic = new Traffic(cluster, stream, ofMillis(5));

        stream.moveAndAwaitSettled(to.split("", to.length()));
        cluster.runFor(ofMillis(100));

        traffic.finishWithNothingLost();
        cluster.healAndVerify();
        assertThat(traffic.slowest()).isLessThan(ofSeconds(2));
        assertThat(tail.nextPosition()).isEqualTo(stream.readAll().size());
        assertThat(tail.errors()).isZero();
    }

    @Test
    void aNodeThatIsLeftOutGivesTheSpaceBack() {
        var cluster = SimulatedCluster.of(SEED, "a", "b");
        var stream = cluster.createStreamOn("a");
        Traffic.fill(stream, 4_000);
        cluster.runFor(ofSeconds(60));
        assertThat(cluster.node("a").disk().usedBytes()).isGreaterThan(4_000_000);

        stream.moveAndAwaitSettled("b");

        cluster.runUntil(() -> cluster.node("a").disk().usedBytes() < 1_000_000);
        assertThat(stream.inspectOn("a").end()).isZero();
    }

    @Test
    void aJointBallotThatStallsIsAbortedWithinTwoSeconds() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
        var stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        var move = new Move(cluster, stream, "b", "c", "d");
        move.runTo(Move.Step.JOINT);

        cluster.isolate("a");
        var held = stream.append("second");
        cluster.runFor(ofSeconds(2));

        assertThat(move.aborts()).isPositive();
        assertThat(stream.quorum()).containsExactly("a");
        assertThat(held).isCompletedWithValue(SimClient.Outcome.STORED);
        cluster.heal();
        move.runToTheEnd();
        assertThat(stream.readAll()).containsExactly("first", "second");
    }

    @Test
    void aTimeoutIsNotARefusal() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
        var stream = cluster.createStreamOn("a");
        var move = new Move(cluster, stream, "b", "c", "d");
        move.runTo(Move.Step.JOINT);

        cluster.isolate("a");
        cluster.registry().stop();
        var outcome = cluster.await(stream.append("with neither next nor the registry"));

        assertThat(outcome).isIn(SimClient.Outcome.REFUSED, SimClient.Outcome.UNKNOWN);
        cluster.healAndVerify();
    }

    @Test
    void racingWritersHaveOneWinnerForEachPositionAcrossAPromotion() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
        var stream = cluster.createStreamOn("a");
        stream.moveTo("b", "c", "d");

        for (int position = 0, afterwards = 0; afterwards < 5; position++) {
            var one = stream.send(stream.prepare(position, "one"));
            var other = stream.send(stream.prepare(position, "other"));
            assertThat(List.of(cluster.await(one), cluster.await(other)))
                    .containsExactlyInAnyOrder(SimClient.Outcome.STORED, SimClient.Outcome.CONFLICT);
            afterwards += stream.isSettledOn("b", "c", "d") ? 1 : 0;
        }
    }

    @Test
    void aRetryGetsItsFirstAnswerFromTheNewQuorum() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
        var stream = cluster.createStreamOn("a");
        var append = stream.prepare(0, "once");
        cluster.await(stream.send(append));
        stream.moveAndAwaitSettled("b", "c", "d");
        cluster.runFor(ofSeconds(100));

        assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.readAll()).containsExactly("once");
    }

    @Test
    void aSettledStreamFailsOverWithoutTheRegistry() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c");
        var stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("before");
        cluster.runFor(ofSeconds(1));

        cluster.registry().stop();
        cluster.node("a").crash();
        stream.appendAndAwaitAck("after");

        assertThat(stream.readAll()).containsExactly("before", "after");
    }
}
