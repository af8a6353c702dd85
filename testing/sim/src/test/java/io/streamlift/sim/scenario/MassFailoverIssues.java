package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * The loss of a minority costs a failover, however eagerly callers ask. Overload may slow that, but not stop it. Here the
 * callers' unread requests share one unbounded queue with the peers' frames. {@link ElectionQueueTest} keeps them apart.
 */
@ExtendWith(ExpectedToFail.class)
class MassFailoverIssues {
    private static final int STREAMS = 20_000;
    private static final int AT_ONCE = 4_000;
    private static final int PATIENCE_MILLIS = 15_000;
    private static final int RETRY_MILLIS = 250;

    @Test
    void everyStreamServesAgainThoughItsCallersDoNotBackOff() {
        var cluster = SimulatedCluster.of(13, "a", "b", "c");
        cluster.runFor(ofSeconds(2));
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        List<SimStream> streams = IntStream.range(0, STREAMS)
                .mapToObj(number -> cluster.stream("s/" + number))
                .toList();
        for (int first = 0; first < STREAMS; first += AT_ONCE) {
            streams.subList(first, first + AT_ONCE).stream()
                    .map(stream -> stream.append("first"))
                    .toList()
                    .forEach(cluster::await);
        }
        cluster.runFor(ofSeconds(12));

        cluster.node("c").kill();
        Set<SimStream> left = new LinkedHashSet<>(streams);
        for (int millis = 0; millis < PATIENCE_MILLIS && !left.isEmpty(); millis += RETRY_MILLIS) {
            for (SimStream stream : left) {
                for (String member : List.of("a", "b")) {
                    var _ = cluster.node(member)
                            .door()
                            .append(stream, stream.prepare(Request.ANY_POSITION, "next"), true)
                            .thenAccept(answer -> {
                                if (answer instanceof Response.Appended) {
                                    left.remove(stream);
                                }
                            });
                }
            }
            cluster.runFor(ofMillis(RETRY_MILLIS));
        }

        long waiting = left.size();
        assertThat(waiting)
                .as(
                        "streams that took no append, after %d failed elections",
                        cluster.counters().get("elections_failed_total"))
                .isZero();
    }
}
