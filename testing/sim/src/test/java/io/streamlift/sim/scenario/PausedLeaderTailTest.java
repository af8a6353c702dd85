package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The leader is paused in the middle of a read, and cut off from its peers. Meanwhile the age limit is lifted, long before
 * events 1 to 4 are that old. When the leader resumes, a tail that is behind asks it for more. The controls have no read.
 */
class PausedLeaderTailTest {
    private static final long TAIL = 7;

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void aTailSkipsNoEventThatIsKept(long seed, boolean reading) {
        for (int micros = 250; micros <= 4_000; micros += 250) {
            pauseAfter(seed, reading, Duration.ofNanos(1_000L * micros));
        }
    }

    private static void pauseAfter(long seed, boolean reading, Duration delay) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c");
        SimNode a = cluster.node("a");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.retainAndAwait(age(60_000));
        stream.appendAndAwaitAck("expires");
        cluster.runFor(ofSeconds(50));
        stream.appendAndAwaitAck("1", "2", "3", "4");
        cluster.runFor(ofSeconds(3));

        List<Response> answers = new ArrayList<>();
        var connection = a.door().connect(answers::add);
        connection.accept(List.of(new Request.Subscribe(TAIL, stream.name(), 0, true, 1, 1, false)));
        cluster.runFor(ofSeconds(9));
        assertThat(answers.getLast()).isInstanceOf(Response.Delivery.class);
        answers.clear();

        if (reading) {
            a.door().readLast(stream, true);
        }
        cluster.runFor(delay);
        a.pause();
        cluster.runFor(ofMillis(100));
        cluster.isolate("a");
        stream.retainAndAwait(age(Retention.UNLIMITED));
        cluster.runFor(ofSeconds(60));
        a.resume();
        cluster.runFor(ofMillis(20));
        connection.accept(List.of(new Request.Credit(TAIL, stream.name(), 100_000)));
        cluster.runFor(ofSeconds(3));

        assertThat(stream.readAll()).containsExactly("1", "2", "3", "4");
        assertThat(answers).noneMatch(answer -> answer instanceof Response.Subscribed skip && skip.from() > 2);
    }

    private static RetentionChange age(long millis) {
        return new RetentionChange(0, new RetentionChange.Limits(millis, Retention.UNLIMITED), false);
    }
}
