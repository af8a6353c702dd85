package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest.Inherit;
import io.streamlift.protocol.registry.AdminRequest.Recover;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The streams of a cluster whose registry is gone are lost streams of a new one, until they are recovered. */
class InheritanceTest {
    private static final UUID FORMER = new UUID(99, 99);
    private static final StreamName STREAM = StreamName.of("s");

    private final Scene scene = new Scene(2);

    @Test
    void theLatestRecordWinsInAnyOrderAndNoNodeOfTheNewClusterCanCreateTheStream() {
        List.of(3, 5, 4, 5).forEach(epoch -> scene.ask(inherit(FORMER, epoch)));
        scene.registry = new Registry(scene.store);

        StreamRecord record = scene.create(1, "s");

        assertThat(record.epoch()).isEqualTo(6);
        assertThat(record.retention().firstPosition()).isEqualTo(5);
        assertThat(scene.view().isLost(record)).isTrue();
        assertThat(scene.status().lost()).isOne();
    }

    @Test
    void aStreamThatServesIsLeftAlone() {
        StreamRecord own = scene.create(1, "s");

        scene.ask(inherit(FORMER, 9));

        assertThat(scene.record(STREAM)).isEqualTo(own);
    }

    @Test
    void aLateRequestDoesNotUndoARecovery() {
        scene.ask(inherit(FORMER, 3));
        scene.ask(new Recover(STREAM, 4, "n1", 0, 0));

        scene.ask(inherit(FORMER, 9));

        assertThat(scene.record(STREAM).quorum()).isEqualTo(NodeList.of(1));
    }

    @Test
    void aClusterDoesNotInheritFromItself() {
        assertThat(scene.rejection(inherit(Scene.CLUSTER, 3))).contains("own");
    }

    /** The former cluster's ids are those of running nodes here. */
    private static Inherit inherit(UUID cluster, int epoch) {
        StreamRecord record =
                new StreamRecord(epoch, NodeList.of(1, 2), NodeList.EMPTY, Retention.EVERYTHING.from(epoch));
        return new Inherit(cluster, List.of(new StreamEntry(STREAM, record)));
    }
}
