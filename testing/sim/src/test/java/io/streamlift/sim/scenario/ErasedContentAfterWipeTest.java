package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.Event;
import io.streamlift.sim.check.Erasing;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.cluster.Wiping;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * P11: node c wipes while it has no event of a stream, and so asks nobody about that. One of its events has been erased by then. If c is
 * sent that event whole afterwards, it must no longer say that it has wiped it.
 */
class ErasedContentAfterWipeTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(12, "a", "b", "c", "d", "e");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");
    private long erasedNanos;

    ErasedContentAfterWipeTest() {
        cluster.registry()
                .administer(new AdminRequest.SetGracePeriod(ofMinutes(60).toMillis()));
    }

    /** With many events between the two, c gets the content before it gets the erasure. */
    @ParameterizedTest(name = "c is the candidate: {0}")
    @ValueSource(booleans = {false, true})
    void itGoesBackIfTheEventComesFromAMemberThatDoesNotKnowThatTheErasureIsCommitted(boolean candidate) {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.isolate("c");
        cluster.runFor(ofSeconds(5));
        appendSecret();
        Traffic.fill(stream, 300);
        erase();
        a.killProcess();
        b.killProcess();
        cluster.network().heal();
        wipeC();

        b.start();
        cluster.runUntil(b::isServing);
        cluster.world().every(ofMillis(100), () -> {
            var _ = (candidate ? c : b).door().append(stream, stream.prepare(Request.ANY_POSITION, "more"), true);
        });
        cluster.runUntil(() -> stream.inspectOn("c").end() > 0);
        cluster.runFor(ofMillis(100));

        assertThat(Wiping.marksOn(c)).hasSize(1);
        requireNoFalseClaim();
    }

    @Test
    void aLeaderThatHasBeenDeposedInAPauseSendsItNothing() {
        stream.moveAndAwaitSettled("a", "b", "c", "d", "e");
        cluster.isolate("c");
        cluster.runFor(ofSeconds(5));
        appendSecret();
        cluster.runFor(ofSeconds(1));
        cluster.network().heal();
        List<SimNode> others = List.of(b, cluster.node("d"), cluster.node("e"));
        others.forEach(node -> cluster.cut(node.endpoint(), c.endpoint()));
        c.disk().fill();
        cluster.runFor(ofSeconds(3));
        a.pause();
        others.forEach(node -> cluster.cut(node.endpoint(), a.endpoint()));
        c.disk().unfill();
        erase();
        others.forEach(SimNode::crash);
        wipeC();

        a.resume();
        var _ = a.door().append(stream, stream.prepare(Request.ANY_POSITION, "more"), true);
        cluster.runFor(ofSeconds(3));

        assertThat(Wiping.marksOn(c)).isEmpty();
    }

    @Test
    void aCopyFromWhichTheContentHasGoneLeavesTheTimeAsItIs() {
        stream.moveAndAwaitSettled("a", "b", "d");
        appendSecret();
        Traffic.fill(stream, 300);
        erase();
        wipeC();

        stream.moveAndAwaitSettled("a", "b", "c");

        assertThat(Wiping.marksOn(c)).isEmpty();
        assertThat(wipedAgeOfC()).isLessThan(sinceErasure());
    }

    private void appendSecret() {
        UUID id = new UUID(0x9E3779B97F4A7C15L, 1);
        byte[] data = Erasing.marked(id, "secret".getBytes(StandardCharsets.UTF_8));
        var append =
                stream.history().prepare(List.of(new Event(id, "t", new byte[0], data, false)), Request.ANY_POSITION);
        assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED);
    }

    private void erase() {
        assertThat(cluster.await(stream.erase(0))).isEqualTo(SimClient.Outcome.STORED);
        erasedNanos = cluster.world().nowNanos();
    }

    private void wipeC() {
        cluster.runFor(ofSeconds(1));
        Wiping.begin(c);
        cluster.runFor(ofSeconds(25));
        assertThat(wipedAgeOfC()).as("it claims a wipe after the erasure").isLessThan(sinceErasure());
    }

    private void requireNoFalseClaim() {
        assertThat(wipedAgeOfC()).isGreaterThanOrEqualTo(sinceErasure());
    }

    private Duration sinceErasure() {
        return Duration.ofNanos(cluster.world().nowNanos() - erasedNanos);
    }

    private Duration wipedAgeOfC() {
        Response answer =
                cluster.client().callUnchecked((core, to) -> core.askWiped(c.id(), Response.Wiped.NEVER, 5_000, to));
        return Duration.ofMillis(((Response.Wiped) answer).ageMillis());
    }
}
