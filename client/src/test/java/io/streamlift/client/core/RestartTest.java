package io.streamlift.client.core;

import static io.streamlift.client.core.ScriptedCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What becomes of the calls that waited while every node was away. Node 1 leads their stream. */
class RestartTest {
    private final ScriptedCluster cluster = new ScriptedCluster(3);

    @Test
    void theyWaitAMomentForTheirLeaderAndDoNotInsist() {
        List<Response> answers = appendDuringAnOutage();

        cluster.node(2).dead = false;
        cluster.run(600);
        cluster.node(1).dead = false;

        assertThat(cluster.await(answers)).isInstanceOf(Response.Appended.class);
        assertThat(cluster.takePath()).containsExactly("1");
    }

    @Test
    void theyGoElsewhereIfTheLeaderStaysAway() {
        List<Response> answers = appendDuringAnOutage();

        cluster.node(2).dead = false;
        cluster.run(1_700);

        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
        assertThat(cluster.takePath()).containsExactly("2!");
    }

    @Test
    void theReturnOfOneNodeAmongOthersDelaysNoFailover() {
        IntStream.of(1, 2, 3).forEach(id -> cluster.node(id).appends());
        cluster.append();
        IntStream.of(1, 2).forEach(id -> cluster.node(id).kill());
        cluster.run(10);
        cluster.append();
        cluster.node(2).dead = false;
        cluster.run(600);

        cluster.node(3).kill();
        List<Response> answers = cluster.startAppend(STREAM, Request.ANY_POSITION);
        cluster.run(50);

        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
    }

    private List<Response> appendDuringAnOutage() {
        IntStream.of(1, 2, 3).forEach(id -> cluster.node(id).appends());
        cluster.append();
        IntStream.of(1, 2, 3).forEach(id -> cluster.node(id).kill());
        List<Response> answers = cluster.startAppend(STREAM, Request.ANY_POSITION);
        cluster.run(5_000);
        cluster.takePath();
        return answers;
    }
}
