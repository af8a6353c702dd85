package io.streamlift.client.core;

import static io.streamlift.client.core.ScriptedCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream's home is late, or says that it is demoted. */
class StandInsTest {
    private final ScriptedCluster cluster = new ScriptedCluster(3);
    private final ScriptedCluster.Node home = cluster.node(1);
    private final ScriptedCluster.Node next = cluster.node(2);

    StandInsTest() {
        home.appends();
        next.appends();
        append();
    }

    @Test
    void aCallLeavesASilentNodeWithinAQuarterOfASecond() {
        home.paused = true;
        List<Response> answers = cluster.startAppend(STREAM, Request.ANY_POSITION);
        cluster.run(140);
        assertThat(cluster.takePath()).isEmpty();

        cluster.run(120);
        assertThat(cluster.takePath()).containsExactly("2!");
        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
    }

    @Test
    void aDemotedHomeIsPassedOverWithoutInsistingUntilItSaysOtherwise() {
        setDemoted(true);
        assertThat(append()).containsExactly("2");

        setDemoted(false);
        assertThat(append()).containsExactly("1");
    }

    @Test
    void aMemberThatNamesTheDemotedNodeIsBelieved() {
        setDemoted(true);
        next.redirects(2, 1, 1, 2, 3);
        assertThat(append()).containsExactly("2", "1");
    }

    @Test
    void aStreamWithOneCopyIsLookedForElsewhereOnlyOnce() {
        setDemoted(true);
        next.redirects(1, 1, 1);
        assertThat(append()).containsExactly("2", "1");
        assertThat(append()).containsExactly("1");
    }

    /** A hot stream's move takes minutes. Its demoted owner sends clients on by itself once that has ended. */
    @Test
    void soIsOneThatIsStillBeingCopied() {
        setDemoted(true);
        StreamRecord moving = new StreamRecord(2, NodeList.of(1), NodeList.of(1, 2, 3));
        next.answers(request -> new Response.Redirect(request.id(), moving, 1, false, null));
        assertThat(append()).containsExactly("2", "1");
        assertThat(append()).containsExactly("1");
    }

    private void setDemoted(boolean demoted) {
        // A node narrows the window for a token that has a limit.
        home.push(new Response.Window(Response.Window.MOST, 1_024, false, demoted).withRequests(100));
        cluster.run(10);
    }

    /** Returns the nodes that it went to. */
    private List<String> append() {
        List<Response> answers = cluster.startAppend(STREAM, Request.ANY_POSITION);
        cluster.run(100);
        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
        return cluster.takePath();
    }
}
