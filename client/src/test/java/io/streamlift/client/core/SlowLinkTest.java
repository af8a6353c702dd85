package io.streamlift.client.core;

import static io.streamlift.client.core.ScriptedCluster.STREAM;
import static io.streamlift.client.core.ScriptedCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 is sound, and the link to it is slow. */
class SlowLinkTest {
    private final ScriptedCluster cluster = new ScriptedCluster(3);
    private final ScriptedCluster.Node far = cluster.node(1);
    private final List<Response> answers = new ArrayList<>();

    @BeforeEach
    void connect() {
        far.appends();
        cluster.node(2).redirects(1, 1, 1);
        cluster.node(3).redirects(1, 1, 1);
        cluster.append();
        cluster.seen.clear();
        cluster.client.setPatient(true);
        far.millisPerAppend = 200;
    }

    @Test
    void anAppendThatIsOnItsWayIsNotSentAgain() {
        startAppends(50, 1);
        cluster.run(TIMEOUT_MILLIS);

        assertThat(answers).hasSize(50).allMatch(Response.Appended.class::isInstance);
        assertThat(cluster.requests(Request.Append.class)).hasSize(50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFarClientIsAnswered(boolean wasNear) {
        ScriptedCluster far = new ScriptedCluster(3);
        for (int id = 1; id <= 3; id++) {
            far.node(id).answers(request -> new Response.Administered(request.id(), new RegistryReply.Done("")));
        }
        for (int oneWayMillis : wasNear ? List.of(1, 550) : List.of(550)) {
            far.oneWayMillis = oneWayMillis;
            List<Response> answers = new ArrayList<>();
            far.client.administer(new AdminRequest.ListWaves(), 20_000, answers::add);
            assertThat(far.await(answers)).isInstanceOf(Response.Administered.class);
            far.run(3_000);
        }
    }

    @Test
    void norIsOneThatTakesLongerThanItsPatienceAlone() {
        far.millisPerAppend = 8_000;
        startAppends(1, 1);
        for (int i = 0; i < 300; i++) {
            // As the deliveries of a tail would, this keeps the node from becoming suspect.
            far.grants(Response.Window.MOST, false);
            cluster.run(100);
        }

        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
        assertThat(cluster.seen).filteredOn(seen -> seen.node() == 1).hasSize(1);
    }

    @Test
    void norIsOneThatHasSinceBeenLeftOnOtherSlowLinks() {
        for (int node = 1; node <= 3; node++) {
            cluster.node(node).millisPerAppend = 20_000;
        }
        startAppends(1, 1);
        for (int i = 0; i < 1_000; i++) {
            for (int node = 1; node <= 3; node++) {
                cluster.node(node).grants(Response.Window.MOST, false);
            }
            cluster.run(100);
        }

        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
        assertThat(cluster.seen).filteredOn(seen -> seen.node() == 1).hasSize(1);
    }

    @Test
    void longAppendsCrossANarrowLinkOnceEachAndOnOneConnection() {
        far.millisPerAppend = 8_000;
        far.showsProgress = true;
        int connections = cluster.connectionsOpened;

        for (int i = 0; i < 6; i++) {
            assertThat(cluster.append()).isInstanceOf(Response.Appended.class);
        }

        assertThat(cluster.takePath()).hasSize(6).containsOnly("1");
        assertThat(cluster.connectionsOpened).isEqualTo(connections);
    }

    @Test
    void nearMembersAreAskedBeforeAFarHome() {
        lengthenEveryPathToIt();
        cluster.node(2).appends();

        long beganMillis = cluster.nowMillis();
        assertThat(cluster.append()).isInstanceOf(Response.Appended.class);
        assertThat(cluster.nowMillis() - beganMillis).isLessThan(100);
    }

    @Test
    void aFarHomeIsStillReadIfTheyNameIt() {
        lengthenEveryPathToIt();
        far.answers(request -> new Response.Page(request.id(), 0, ScriptedCluster.events(1)));

        cluster.client.read(STREAM, 0, 1, false, Integer.MAX_VALUE, 2_500, answers::add);

        assertThat(cluster.await(answers)).isInstanceOf(Response.Page.class);
    }

    private void lengthenEveryPathToIt() {
        far.millisPerAppend = 0;
        far.directLagMillis = 2_000;
        List.of(2, 3).forEach(id -> cluster.node(id).cutFromPeers = true);
        for (int i = 0; i < 5; i++) {
            cluster.append();
        }
    }

    @Test
    void aReadWaitsForAPageThatIsStillArriving() {
        far.millisPerAppend = 0;
        far.saysNothing();
        cluster.client.read(STREAM, 0, 1, false, Integer.MAX_VALUE, TIMEOUT_MILLIS, answers::add);
        cluster.run(200);
        // From now on the pongs stand behind the page.
        far.paused = true;
        for (int i = 0; i < 80; i++) {
            far.trickles();
            cluster.run(100);
        }
        far.push(new Response.Page(cluster.requests(Request.Read.class).get(0).id(), 0, ScriptedCluster.events(1)));
        cluster.run(10);

        assertThat(answers).singleElement().isInstanceOf(Response.Page.class);
        assertThat(cluster.requests(Request.Read.class)).hasSize(1);
    }

    @Test
    void whatCannotBeSentInTimeIsNotSentLater() {
        startAppends(2_000, 2_000);
        cluster.run(TIMEOUT_MILLIS + 5_000);
        assertThat(answers).hasSize(2_000);
        cluster.seen.clear();

        cluster.run(10_000);

        assertThat(cluster.seen).isEmpty();
    }

    private void startAppends(int appends, int eventsInEach) {
        var events = ScriptedCluster.events(eventsInEach);
        for (int i = 0; i < appends; i++) {
            cluster.client.append(STREAM, Request.ANY_POSITION, events, TIMEOUT_MILLIS, answers::add);
        }
    }
}
