package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.cluster.Door;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The loss of a minority costs a failover, however eagerly callers ask. Overload may slow that, but not stop it. */
class ElectionQueueTest {
    private static final int STREAMS = 20_000;
    private static final int AT_ONCE = 4_000;
    private static final int ORPHANS = 2_000;
    private static final int PATIENCE_MILLIS = 15_000;
    private static final int RETRY_MILLIS = 250;

    private final SimulatedCluster cluster = SimulatedCluster.of(13, "a", "b", "c");

    /** Returns the streams, each of which had a copy on the dead node. */
    private List<SimStream> killOneNodeOfThree() {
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
        return streams;
    }

    @Test
    void everyStreamServesAgainThoughItsCallersDoNotBackOff() {
        List<SimStream> streams = killOneNodeOfThree();
        List<Door> doors = List.of(
                cluster.node("a").door().apartFromPeers(),
                cluster.node("b").door().apartFromPeers());
        Set<SimStream> left = new LinkedHashSet<>(streams);
        for (int millis = 0; millis < PATIENCE_MILLIS && !left.isEmpty(); millis += RETRY_MILLIS) {
            for (SimStream stream : left) {
                for (Door door : doors) {
                    var _ = door.append(stream, stream.prepare(Request.ANY_POSITION, "next"), true)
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

    /** The stream's own read waits ahead of its appends, and must share their turn. */
    @Test
    void anAppendIsServedAheadOfTheElectionsThatReadsHaveAskedFor() {
        int dead = cluster.node("c").id();
        List<SimStream> orphans = killOneNodeOfThree().stream()
                .filter(stream -> stream.record().quorum().get(0) == dead)
                .limit(ORPHANS)
                .toList();
        cluster.runFor(ofSeconds(1));
        List<Request> requests = new ArrayList<>();
        for (SimStream stream : orphans) {
            requests.add(new Request.Read(requests.size() + 1, stream.name(), 0, true, 0, 1, false));
        }
        SimStream written = orphans.getLast();
        for (String text : List.of("second", "third")) {
            EventBlock event =
                    EventBlock.of(written.prepare(Request.ANY_POSITION, text).events());
            requests.add(new Request.Append(requests.size() + 1, written.name(), 0, true, Request.ANY_POSITION, event));
        }
        cluster.node("b").disk().slowTo(ofMillis(10));
        long wonBefore = electionsWon();

        List<Response> answers = new ArrayList<>();
        cluster.node("a").door().connect(answers::add).accept(requests);
        cluster.runUntil(() -> answers.stream().anyMatch(Response.Appended.class::isInstance));

        assertThat(electionsWon() - wonBefore)
                .as("elections before the append's answer")
                .isLessThan(ORPHANS / 2);
        cluster.runUntil(() -> answers.size() == requests.size());
        assertThat(answers).filteredOn(Response.Page.class::isInstance).hasSize(ORPHANS);
        assertThat(answers)
                .contains(new Response.Appended(ORPHANS + 1, 1, 2), new Response.Appended(ORPHANS + 2, 2, 3));
    }

    private long electionsWon() {
        return cluster.node("a").stats().getOrDefault("elections_won_total", 0L);
    }
}
