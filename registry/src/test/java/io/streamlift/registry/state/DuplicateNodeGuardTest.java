package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.NodeRequest.Boot;
import io.streamlift.protocol.registry.NodeRequest.Heartbeat;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Unavailable;
import org.junit.jupiter.api.Test;

/** A newcomer cannot displace a node that is running. */
class DuplicateNodeGuardTest {
    private final Scene scene = new Scene(2);
    private final Scene.Node node = scene.node(1);

    @Test
    void aCloneOfARunningNodeIsRefusedEvenUnderItsAddress() {
        Boot clone = scene.bootOf(node);
        assertThat(scene.ask(clone)).isInstanceOf(Unavailable.class);

        scene.pass(1_000);

        assertThat(scene.rejection(clone)).contains("has been running");
        assertThat(scene.start(node).boot()).isEqualTo(2);
    }

    @Test
    void aNamesakeThatIsStartedAgainAndAgainDoesNotTakeOverAtAPause() {
        Scene.Node namesake = new Scene.Node(scene.token(), node.name, node.zone);
        assertThat(scene.ask(elsewhere(namesake))).isInstanceOf(Unavailable.class);
        scene.pass(1_000);
        scene.registry = new Registry(scene.store);

        peerLosesTouch();
        scene.kill(1);
        assertThat(scene.rejection(elsewhere(namesake))).contains("has been running");

        scene.pass(60_000);
        assertThat(scene.ask(elsewhere(namesake))).isInstanceOf(Booted.class);
    }

    @Test
    void aCloneWaitsWhileAPeerStillReachesTheNode() {
        node.answersPeers = true;
        scene.kill(1);
        assertThat(scene.ask(elsewhere(node))).isInstanceOf(Unavailable.class);

        peerLosesTouch();

        assertThat(scene.ask(elsewhere(node))).isInstanceOf(Booted.class);
    }

    @Test
    void aCloneUnderTheSameAddressWaitsWhileAPeerStillReachesTheNode() {
        node.answersPeers = true;
        scene.kill(1);
        scene.pass(3_000);
        Boot clone = scene.bootOf(node);
        assertThat(scene.ask(clone)).isInstanceOf(Unavailable.class);

        peerLosesTouch();

        assertThat(scene.ask(clone)).isInstanceOf(Booted.class);
    }

    @Test
    void aLateHeartbeatOfADeadProcessDoesNotRefuseItsSuccessor() {
        Heartbeat last = scene.heartbeatOf(node, NodeList.EMPTY, false, true);
        Boot restart = scene.bootOf(node);
        scene.ask(restart);
        scene.ask(last);

        assertThat(scene.askUntilSilent(node, restart)).isInstanceOf(Booted.class);
    }

    @Test
    void aNodeThatSaidFarewellMayStartAnywhereAtOnce() {
        scene.ask(scene.heartbeatOf(node, NodeList.EMPTY, true, true));
        assertThat(scene.ask(elsewhere(node))).isInstanceOf(Booted.class);
    }

    private void peerLosesTouch() {
        NodeList none = NodeList.EMPTY;
        scene.node(2).health =
                new NodeHealth(true, none, 0, none, none, NodeList.of(1), Fitness.FIT, false, false, 0, none);
        scene.beat(scene.node(2));
    }

    private Boot elsewhere(Scene.Node directory) {
        return new Boot(
                directory.token,
                scene.token(),
                null,
                directory.name,
                directory.zone,
                "elsewhere:1",
                "",
                directory.boot,
                directory.position,
                false,
                0,
                false);
    }
}
