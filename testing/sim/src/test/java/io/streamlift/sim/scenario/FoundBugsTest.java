package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Network;
import io.streamlift.sim.world.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Bugs that this system once had, and that random seeds meet once in thousands or never. See journal/bugs. */
class FoundBugsTest {
    private static final long SEED = 7;

    private record Sent(SimNode to, StreamMessage.Body body) {}

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimNode d = cluster.node("d");
    private final Network.Endpoint registry = cluster.registry().endpoint();
    private final SimStream stream = cluster.createStreamOn("a");
    private final List<Sent> sent = new ArrayList<>();

    FoundBugsTest() {
        cluster.onSentTo((to, message) -> sent.add(new Sent(to, message.body())));
    }

    @Test
    void aLeaderThatWasIdleIsNotTakenForStuck() {
        growAndRest("a", "b", "c");
        // A tail keeps the leader in memory between appends.
        stream.subscribe(0);
        stream.appendAndAwaitAck("before the pause");
        cluster.runFor(ofSeconds(2));
        List.of(a, b, c).forEach(node -> node.disk().slowTo(ofMillis(300)));

        stream.appendAndAwaitAck("after it");

        assertThat(a.stats().get("leaders_isolated_total")).isZero();
        cluster.healAndVerify();
    }

    @Test
    void anUnprovenMemberDoesNotBecomeTheWholeQuorum() {
        growAndRest("a", "b", "c");

        // The registry lets b start again only once it has missed b for a while, and a would not wait so long.
        cluster.cut(b.endpoint(), registry);
        cluster.runFor(ofSeconds(2));

        // a wins a joint ballot and c takes its mark. All that the promotion lacks is an answer from b.
        stream.moveTo("b");
        runUntilSent(
                b,
                body -> body instanceof StreamMessage.Replicate mark
                        && mark.ballot().joint());
        cluster.cut(a.endpoint(), b.endpoint());
        Backup backup = b.backUp();
        cluster.runFor(ofMillis(10));
        cluster.isolate("a");

        // Behind its back, c wins a higher one with b and commits an event, but cannot promote.
        List.of(b, c).forEach(node -> node.loseLinkTo(a));
        var append = c.door().append(stream, stream.prepare(Request.ANY_POSITION, "on b and c"), true);
        runUntilSent(b, body -> body instanceof StreamMessage.Prepare(var ballot) && ballot.node() == c.id());
        cluster.cut(c.endpoint(), registry);
        assertThat(cluster.await(append)).isInstanceOf(Response.Appended.class);

        // b forgets all that, and gives a the answer that it was waiting for.
        cluster.isolate("c");
        b.restore(backup);
        mend(b.endpoint(), registry);
        mend(b.endpoint(), a.endpoint());
        b.start();
        runUntilSent(
                a,
                body -> body instanceof StreamMessage.Ack ack
                        && ack.held().ballot().joint()
                        && !ack.requiredPeers().isEmpty());
        cluster.runFor(ofMillis(500));

        b.door().readLast(stream, true);
        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("on all", "on b and c");
    }

    @Test
    void aCanvassEndsWhenTheLeaderThatTheVotersNameDisownsTheLead() {
        growAndRest("a", "b", "c", "d");
        cluster.isolate("d");
        stream.appendAndAwaitAck("not on d");
        cluster.network().heal();

        // d is encouraged while a seems dead, but then only a gets its request for votes.
        cluster.isolate("a");
        List.of(b, c, d).forEach(node -> node.loseLinkTo(a));
        d.door().readLast(stream, true);
        runUntilSent(d, StreamMessage.PreVoteResponse.class::isInstance);
        runUntilSent(d, StreamMessage.PreVoteResponse.class::isInstance);
        cluster.network().heal();
        a.endpoint().to(d.endpoint()).cut(Wire.Cut.DROPS);
        List.of(b, c).forEach(node -> d.endpoint().to(node.endpoint()).cut(Wire.Cut.DROPS));
        runUntilSent(d, StreamMessage.Vote.class::isInstance);
        cluster.runUntil(() -> d.stats().getOrDefault("elections_failed_total", 0L) > 0);
        assertThat(stream.inspectOn("a").leading()).isFalse();
        assertThat(stream.inspectOn("d").end()).isEqualTo(1);

        // Now b and c name a, and a leaves it to d. No client comes to break the tie.
        cluster.healAndVerify();
    }

    @Test
    void historyIsMendedFromAPeerThatDidNotKnowItToBeCommitted() {
        stream.moveAndAwaitSettled("a", "b");
        // Large enough to be sealed as history, rather than kept with the state.
        String committed = "x".repeat(100_000);
        stream.appendAndAwaitAck(committed);
        a.door().appendUntilWritten(stream, stream.prepare(Request.ANY_POSITION, "only on a"), false);
        cluster.isolate("a");
        cluster.runFor(ofSeconds(60));
        assertThat(stream.inspectOn("a").end()).isEqualTo(2);
        assertThat(stream.inspectOn("b").committedEnd()).isZero();
        for (int flips = 0; flips < 5; flips++) {
            a.rotHistory();
        }

        // b must adopt the longer log, starting from its own commit point, which is where a cannot read.
        cluster.network().heal();
        sent.clear();
        cluster.runUntil(() -> {
            b.door().readLast(stream, true);
            cluster.runFor(ofMillis(1));
            return sent.stream().anyMatch(each -> each.body instanceof StreamMessage.Prepare);
        });
        // Both may have been sent within that last millisecond already.
        cluster.runUntil(() -> sent.stream()
                .dropWhile(each -> !(each.to.equals(a) && each.body instanceof StreamMessage.Fetch))
                .anyMatch(each -> each.to.equals(b) && each.body instanceof StreamMessage.Mend));
        cluster.healAndVerify();

        stream.moveAndAwaitSettled("a");
        assertThat(stream.readAll()).startsWith(committed, "only on a");
    }

    private void growAndRest(String... nodes) {
        stream.moveAndAwaitSettled(nodes);
        stream.appendAndAwaitAck("on all");
        cluster.runFor(ofSeconds(2));
    }

    /** Stops as the next such message leaves for that node. */
    private void runUntilSent(SimNode to, Predicate<StreamMessage.Body> wanted) {
        sent.clear();
        cluster.runUntil(() -> sent.stream().anyMatch(each -> each.to.equals(to) && wanted.test(each.body)));
    }

    private static void mend(Network.Endpoint one, Network.Endpoint other) {
        one.to(other).mend();
        other.to(one).mend();
    }
}
