package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the registry does, and says, when a stream cannot simply be moved. */
class ObstaclesTest {
    private static final StreamName STREAM = StreamName.of("s");

    private final Scene scene = new Scene(4);

    ObstaclesTest() {
        scene.create(1, "s");
    }

    @Test
    void aNodeThatTheOwnerAvoidsIsUsedOnlyIfNoOtherWillDo() {
        long wave = scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        int usual = itemOf(wave).target().get(1);

        assertThat(itemOf(wave, usual).target().stream()).hasSize(3).doesNotContain(usual);
        assertThat(itemOf(wave, 2, 3, 4).target()).isEqualTo(itemOf(wave).target());
    }

    @Test
    void aMoveIsCalledOffWhenASyncNodeFillsUp() {
        long wave = scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        scene.change(1, new RecordChange.Plan(STREAM, 1, NodeList.of(1, 2, 3)));
        scene.node(1).freeBytes = 1;
        scene.pass(500);
        assertThat(itemOf(wave).target())
                .as("a full owner is no reason to stay")
                .isEqualTo(NodeList.EMPTY);

        scene.node(3).freeBytes = 1;
        scene.pass(500);
        assertThat(itemOf(wave).target()).isEqualTo(NodeList.of(1, 2));

        scene.settle();
        assertThat(scene.record(STREAM).quorum().stream()).containsExactlyInAnyOrder(1, 2, 4);
    }

    @Test
    void aStreamThatIsLostInMidMoveIsNotMoving() {
        scene.change(1, new RecordChange.Plan(STREAM, 1, NodeList.of(1, 2, 3)));
        assertThat(scene.status().syncing()).isOne();

        scene.retire(1);
        assertThat(scene.status().syncing()).isZero();
        assertThat(scene.status().lost()).isOne();
        assertThat(why()).contains("lost", "n1");
    }

    @Test
    void everyReasonForStandingStillIsGiven() {
        assertThat(why()).isEqualTo("no wave wants it elsewhere");
        long wave = scene.startWave(WaveSpec.of(Selection.EVERYTHING, 2).withOnto(List.of("n1", "n2")));
        assertThat(why()).isEqualTo("wave 1 will move it to n1, n2 when its turn comes on n1");
        assertThat(pending(wave)).containsExactly(STREAM);

        scene.kill(2);
        assertThat(why()).contains("too few nodes", "n2");
        scene.ask(new AdminRequest.PauseWave(wave));
        assertThat(why()).isEqualTo("wave 1 is paused");
        scene.ask(new AdminRequest.CancelWave(wave));
        assertThat(why()).isEqualTo("wave 1 was cancelled");
        assertThat(pending(wave)).isEmpty();

        // Until then, the cancelled wave still rules out any other factor.
        scene.pass(31_000);
        scene.move(STREAM, 1, 3, 4);
        scene.kill(3);
        assertThat(why()).isEqualTo("repair waits out the grace period of n3");
        scene.kill(4);
        assertThat(why()).isEqualTo("it waits for nodes that are down: n3, n4");
    }

    private WorkItem itemOf(long wave, int... avoided) {
        var find = new NodeRequest.FindWork(1, wave, null, 10, NodeList.of(avoided));
        return ((RegistryReply.Work) scene.ask(find)).items().getFirst();
    }

    private List<StreamName> pending(long wave) {
        return ((RegistryReply.Streams) scene.ask(new AdminRequest.ListPending(wave, null, 10)))
                .streams().stream().map(StreamEntry::stream).toList();
    }

    private String why() {
        return ((RegistryReply.Explanations) scene.ask(new AdminRequest.Explain(List.of(STREAM))))
                .sentences()
                .getFirst();
    }
}
