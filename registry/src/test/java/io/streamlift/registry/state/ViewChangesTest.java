package io.streamlift.registry.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.ViewChange;
import io.streamlift.protocol.registry.RegistryReply.Pulse;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the answers to heartbeats say of the view. */
class ViewChangesTest {
    private final Scene scene = new Scene(140);

    @Test
    void aRestartCostsEachNodeUnderAKilobyte() {
        scene.pass(1_000);
        ClusterView before = scene.registry.view();

        scene.ask(scene.heartbeatOf(scene.node(7), NodeList.EMPTY, true, true));
        scene.start(scene.node(7));

        ViewChange change = requireNonNull(scene.beat(scene.node(1)).view());
        WireWriter out = new WireWriter();
        change.write(out);
        assertThat(out.size()).isLessThan(1_000);
        assertThat(change.applyTo(before)).isEqualTo(scene.registry.view());
        assertThat(scene.beat(scene.node(2)).view()).isSameAs(change);
        assertThat(scene.beat(scene.node(1)).view()).isNull();
    }

    @Test
    void nodesThatComeBackTogetherShareOneDifference() {
        scene.pass(1_000);
        ClusterView before = scene.registry.view();
        List<Scene.Node> cutOff = scene.nodes.subList(0, 40);
        cutOff.forEach(node -> node.running = false);
        scene.pass(6_000);

        List<ViewChange> changes = scene
                .apply(cutOff.stream()
                        .<RegistryRequest>map(node -> scene.heartbeatOf(node, NodeList.EMPTY, false, true))
                        .toList())
                .stream()
                .map(reply -> requireNonNull(((Pulse) reply).view()))
                .toList();

        assertThat(changes).allSatisfy(change -> assertThat(change).isSameAs(changes.getFirst()));
        assertThat(changes.getFirst().applyTo(before)).isEqualTo(scene.registry.view());
    }

    @Test
    void aMemberThatHasRestartedSendsTheWholeViewToANodeThatIsBehind() {
        scene.pass(1_000);
        ClusterView before = scene.registry.view();
        scene.retire(7);

        scene.registry = new Registry(scene.store);

        assertThat(requireNonNull(scene.beat(scene.node(1)).view()).applyTo(before))
                .isEqualTo(scene.registry.view());
    }
}
