package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.RecordChange.Plan;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Other files have filled the disk of n1, so it refuses appends though its own directory is small. */
class FullNodeTest {
    private final Scene scene = new Scene(3);

    @Test
    void itIsGivenNoNewStream() {
        fill();

        assertThat(scene.quorums(scene.createAtHome("s", 30)))
                .allMatch(quorum -> quorum.size() == 1 && !quorum.contains(1));
    }

    @Test
    void aDrainMovesNothingOntoIt() {
        List<StreamName> drained = scene.createAtHome("s", 60).stream()
                .filter(stream -> scene.record(stream).lists(2))
                .toList();
        fill();

        scene.idOf(new AdminRequest.Drain(scene.token(), "n2", 0));
        scene.settle();

        assertThat(scene.quorums(drained)).containsOnly(NodeList.of(3));
    }

    @Test
    void aMoveThatHadBegunIsNotPromoted() {
        StreamName stream = StreamName.of("s");
        StreamRecord moving = scene.change(
                        2, new Plan(stream, scene.create(2, "s").epoch(), NodeList.of(1)))
                .getFirst();
        fill();

        assertThat(scene.change(2, scene.promotion(stream, moving))).containsExactly(moving);
    }

    @Test
    void itWitnessesForNobodyWhileOthersCan() {
        scene.add();
        fill();

        assertThat(scene.nodes).noneMatch(node -> node.panel.members().contains(1));
    }

    private void fill() {
        NodeList none = NodeList.EMPTY;
        scene.node(1).health = new NodeHealth(true, none, 0, none, none, none, Fitness.FIT, true, false, 0, none);
        scene.pass(2_000);
    }
}
