package io.streamlift.client.core;

import static io.streamlift.client.core.ScriptedCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The registry and every slot's home are down, so a node knows only the streams that it holds. */
class MovedStreamTest {
    private static final int NODES = 9;

    private final ScriptedCluster cluster = new ScriptedCluster(NODES);

    @BeforeEach
    void nobodyKnowsAnyStream() {
        cluster.node(1).kill();
        IntStream.rangeClosed(2, NODES).forEach(id -> cluster.node(id).answers(MovedStreamTest::doesNotKnow));
    }

    @Test
    void itIsFoundOnWhicheverNodeHoldsIt() {
        for (int holder = 4; holder <= NODES; holder++) {
            StreamName stream = StreamName.of("moved/" + holder);
            holds(holder, stream);

            assertThat(cluster.await(cluster.startAppend(stream, Request.ANY_POSITION)))
                    .isInstanceOf(Response.Appended.class);
        }
    }

    @Test
    void itsSearchDoesNotWaitBehindStreamsThatAreDown() {
        holds(NODES, STREAM);
        askForDeadStreams(0, 3_000);

        List<Response> answers = cluster.startAppend(STREAM, Request.ANY_POSITION);
        askForDeadStreams(3_000, 5_000);

        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
    }

    @Test
    void callsForStreamsThatAreDownAreRationedOnceTheyHaveAskedEveryNode() {
        askForDeadStreams(0, 2_000);
        cluster.run(5_000);
        cluster.seen.clear();

        cluster.run(1_000);

        assertThat(cluster.seen).hasSizeBetween(1, 250);
    }

    private void holds(int holder, StreamName stream) {
        cluster.node(holder)
                .answers(request -> ((Request.Routed) request).stream().equals(stream)
                        ? new Response.Appended(request.id(), 0, 1)
                        : doesNotKnow(request));
    }

    private void askForDeadStreams(int fromMillis, int toMillis) {
        for (int millis = fromMillis; millis < toMillis; millis += 2) {
            cluster.startAppend(StreamName.of("dead/" + millis), Request.ANY_POSITION);
            cluster.run(2);
        }
    }

    private static Response doesNotKnow(Request request) {
        return ScriptedCluster.redirect(request.id(), 0, NodeList.NOBODY);
    }
}
