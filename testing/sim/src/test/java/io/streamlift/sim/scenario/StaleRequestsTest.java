package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node that wakes from a pause begins no change that has waited for it. */
class StaleRequestsTest {
    private static final long SEED = 1;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimNode a = cluster.node("a");

    @Test
    void anAppendThatLayInASocketIsNotStoredBesideItsRetry() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("base");
        SimNode sleeper = cluster.node("b");
        // Its peers' old frames would look like slow clocks, for which it remembers ids for longer.
        cluster.isolate("b");
        cluster.runFor(ofMillis(10));
        sleeper.pause();
        Append append = stream.prepare(Request.ANY_POSITION, "pay");
        sleeper.door().append(stream, append, true);
        assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED);
        cluster.runFor(ofMillis(Limits.ID_MEMORY_MILLIS).plusSeconds(30));

        cluster.network().heal();
        // So that the sleeper is elected at once.
        a.kill();
        cluster.runFor(ofSeconds(3));
        sleeper.resume();
        cluster.runFor(ofSeconds(5));

        assertThat(stream.readAll()).endsWith("base", "pay");
    }

    @Test
    void anAppendThatWaitedForAnElectionIsNotWrittenAfterAPause() {
        int unwritten = 0;
        for (int micros = 0; micros < 4_000; micros += 100) {
            a.stop();
            cluster.runUntil(() -> !a.isRunning());
            a.start();
            cluster.runUntil(a::isServing);
            cluster.runFor(ofSeconds(1));
            CompletableFuture<Response> answer =
                    a.door().append(stream, stream.prepare(Request.ANY_POSITION, "late"), true);
            cluster.runFor(ofNanos(1_000L * micros));
            a.pause();
            long before = a.stats().getOrDefault("appends_total", 0L);
            cluster.runFor(ofSeconds(3));
            a.resume();
            cluster.await(answer);

            assertThat(a.stats().get("appends_total")).isEqualTo(before);
            unwritten += before == 0 ? 1 : 0;
        }
        assertThat(unwritten).as("pauses that fell before the write").isGreaterThan(1);
    }

    @Test
    void adminRequestsAndChangesOfRetentionAreRefusedButQuestionsAreAnswered() {
        List<Response> answers = new ArrayList<>();
        var connection = a.door().connect(answers::add);
        a.pause();
        connection.accept(List.of(
                new Request.Administer(1, new AdminRequest.Status()),
                retain(2, stream.record().epoch()),
                retain(3, Request.Retain.ONLY_ASK)));
        cluster.runFor(ofSeconds(3));
        a.resume();
        cluster.runUntil(() -> answers.size() == 3);

        answers.sort(Comparator.comparingLong(Response::id));
        assertThat(((Response.Administered) answers.get(0)).reply()).isInstanceOf(RegistryReply.Unavailable.class);
        assertThat(((Response.Failure) answers.get(1)).code()).isEqualTo(ErrorCode.REFUSED);
        assertThat(answers.get(2)).isInstanceOf(Response.Retained.class);
    }

    private Request retain(long id, int ifEpoch) {
        return new Request.Retain(id, stream.name(), 0, false, ifEpoch, Request.ANY_POSITION, Retention.EVERYTHING);
    }

    @Test
    void anAppendThatTheNetworkHeldUpIsNotStoredBesideItsRetry() {
        SimClient held = cluster.addClient();
        held.append(stream, stream.prepare(Request.ANY_POSITION, "base"), _ -> {});
        cluster.runFor(ofSeconds(5));
        Wire link = held.endpoint().to(a.endpoint());
        link.cut(Wire.Cut.HOLDS);
        Append append = stream.prepare(Request.ANY_POSITION, "pay");
        held.append(stream, append, _ -> {});
        cluster.runFor(ofMillis(100));
        assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED);
        cluster.runFor(ofMillis(Limits.ID_MEMORY_MILLIS).plusMinutes(1));

        link.mend();
        cluster.runFor(ofSeconds(5));

        assertThat(stream.readAll()).containsExactly("base", "pay");
    }
}
