package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** As {@link PriorArtTest}, for BookKeeper's recovery reads that did not fence. Here that read is a vote. */
class FencingTest {
    private static final long SEED = 5;

    @Test
    void aVoterTakesNothingMoreFromTheOldLeader() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c");
        var a = cluster.node("a");
        var b = cluster.node("b");
        var c = cluster.node("c");
        var stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(2));

        // a's append is held up on its way to c, while b asks c what it has.
        Wire late = a.endpoint().to(c.endpoint());
        late.cut(Wire.Cut.HOLDS);
        cluster.cut(a.endpoint(), b.endpoint());
        var stale = a.door().append(stream, stream.prepare(Request.ANY_POSITION, "stale"), true);
        cluster.runFor(ofMillis(10));
        b.loseLinkTo(a);
        c.loseLinkTo(a);
        AtomicBoolean voted = new AtomicBoolean();
        cluster.onSentTo((_, message) -> voted.compareAndSet(false, message.body() instanceof StreamMessage.Vote));
        b.door().readLast(stream, true);
        cluster.runUntil(voted::get);
        assertThat(stale).isNotDone();

        // It arrives after the vote, and before anything of the new ballot does.
        b.endpoint().to(c.endpoint()).cut(Wire.Cut.HOLDS);
        late.mend();

        assertThat(cluster.await(stale)).isNotInstanceOf(Response.Appended.class);
        cluster.healAndVerify();
    }

    /** The model shows a loss without this rule, once an old disk restarts twice in mid-move ({@code PAST_EPOCHS}). */
    @Test
    void aNodeThatKnowsOfThePromotionTakesNothingMoreUnderTheJointBallot() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c");
        var a = cluster.node("a");
        var stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        new Move(cluster, stream, "a", "b").runTo(Move.Step.JOINT);
        cluster.registry().endpoint().to(a.endpoint()).cut(Wire.Cut.DROPS);
        cluster.runUntil(() -> stream.isSettledOn("a", "b"));
        cluster.runFor(ofMillis(100));

        // A request that names the new epoch has b look it up, while a hears of it from nobody.
        var b = cluster.node("b");
        b.endpoint().to(a.endpoint()).cut(Wire.Cut.HOLDS);
        Request read = new Request.Read(1, stream.name(), stream.record().epoch(), false, 0, 1, false);
        b.door().connect(_ -> {}).accept(List.of(read));
        cluster.runFor(ofMillis(50));
        assertThat(stream.inspectOn("b").record()).isEqualTo(stream.record());
        assertThat(stream.inspectOn("a").record().isMoving()).isTrue();
        var _ = a.door().append(stream, stream.prepare(Request.ANY_POSITION, "joint"), true);
        cluster.runFor(ofMillis(50));

        assertThat(stream.inspectOn("a").end()).isEqualTo(2);
        assertThat(stream.inspectOn("b").end()).isEqualTo(1);
        cluster.healAndVerify();
    }
}
