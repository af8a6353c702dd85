package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ballots that a lone owner wins with no votes, and why nobody else may. */
class UnopposedTest {
    private static final long SEED = 3;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
    private final SimNode a = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void anOwnerThatLearnsOfItsPromotionLateGivesWayToWhoeverWasElectedMeanwhile() {
        stream.appendAndAwaitAck("first");
        var move = new Move(cluster, stream, "a", "b", "c");
        move.runTo(Move.Step.PROMOTE);
        Wire news = cluster.registry().endpoint().to(a.endpoint());
        news.cut(Wire.Cut.HOLDS);
        a.door().appendUntilWritten(stream, stream.prepare(Request.ANY_POSITION, "only on a"), false);
        cluster.isolate("a");
        cluster.cut(a.endpoint(), cluster.client().endpoint());
        move.runToTheEnd();
        stream.appendAndAwaitAck("without the owner");

        news.mend();
        cluster.runUntil(() -> a.stats().getOrDefault("first_terms_total", 0L) > 0);
        cluster.runFor(ofMillis(100));
        cluster.network().heal();
        a.door().readLast(stream, true);
        cluster.runFor(ofSeconds(1));

        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("first", "without the owner");
    }

    @ParameterizedTest(name = "cut off from its successors too: {0}")
    @ValueSource(booleans = {false, true})
    void anOwnerThatNeverLearnsOfItsPromotionLetsGoOfItsTails(boolean fromSuccessors) {
        stream.appendAndAwaitAck("first");
        SimTail tail = stream.subscribe(0);
        cluster.runUntil(() -> tail.nextPosition() == 1);
        var move = new Move(cluster, stream, "b", "c");
        move.runTo(Move.Step.PROMOTE);
        cluster.registry().endpoint().to(a.endpoint()).cut(Wire.Cut.HOLDS);
        if (fromSuccessors) {
            cluster.cut(a.endpoint(), cluster.node("b").endpoint());
            cluster.cut(a.endpoint(), cluster.node("c").endpoint());
        }
        move.runToTheEnd();

        // Until then the registry may answer b's lookup with the last record, and this single attempt would be
        // redirected.
        cluster.runFor(ofMillis(20));
        cluster.node("b").door().append(stream, stream.prepare(1, "second"), true);
        cluster.runFor(ofSeconds(5));

        assertThat(tail.nextPosition()).isEqualTo(2);
        cluster.healAndVerify();
    }

    @Test
    void oneOfThreeThatTakesOverAJointBallotAdoptsWhatItMissed() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        new Move(cluster, stream, "b", "c", "d").runTo(Move.Step.JOINT);
        cluster.cut(a.endpoint(), cluster.registry().endpoint());
        cluster.runFor(ofMillis(100));
        cluster.cut(a.endpoint(), cluster.node("b").endpoint());
        stream.appendAndAwaitAck("without b");

        a.crash();
        cluster.cut(cluster.node("c").endpoint(), cluster.client().endpoint());
        cluster.cut(cluster.node("c").endpoint(), cluster.registry().endpoint());
        stream.tryReadAll();
        cluster.runFor(ofSeconds(1));

        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("first", "without b");
    }
}
