package io.streamlift.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Fitness;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RollbackDetectorTest {
    private final List<String> evidence = new ArrayList<>();
    private final RollbackDetector node = new RollbackDetector(1, 0, 0, evidence::add);
    private final RollbackDetector peer = new RollbackDetector(1, 0, 0, evidence::add);

    @Test
    void aNodeThatHasOvertakenWhatItLostIsNeitherHeededNorLetGoOn() {
        RollbackDetector snapshot = new RollbackDetector(1, 0, 0, evidence::add);
        peer.holdsBefore(frameOf(node, 1));
        node.holdsBefore(frameOf(peer, 2));
        peer.holdsBefore(frameOf(node, 1));

        for (int lost = 0; lost < 100; lost++) {
            var _ = frameOf(snapshot, 1);
        }
        Sender first = frameOf(snapshot, 1);

        assertThat(peer.holdsBefore(first)).isTrue();
        assertThat(peer.isStale(first)).isTrue();
        assertThat(snapshot.holdsBefore(frameOf(peer, 2))).isFalse();
    }

    @Test
    void framesThatAreLostRepeatedOrOvertakenExposeNobody() {
        Random random = new Random(1);
        List<Sender> underWay = new ArrayList<>();
        for (int step = 0; step < 10_000; step++) {
            underWay.add(random.nextBoolean() ? frameOf(node, 1) : frameOf(peer, 2));
            Collections.shuffle(underWay, random);
            Sender arriving = underWay.getFirst();
            (arriving.node() == 1 ? peer : node).holdsBefore(arriving);
            if (underWay.size() > 8) {
                underWay.removeLast();
            }
        }

        assertThat(evidence).isEmpty();
        assertThat(node.roundWith(2)).isGreaterThan(100);
    }

    /** Each comes after another heartbeat, and another byte of journal. */
    private static Sender frameOf(RollbackDetector sender, int id) {
        int receiver = 3 - id;
        long beat = sender.nextBeat();
        return new Sender(
                id,
                1,
                sender.telling(beat),
                0,
                1,
                Fitness.FIT,
                false,
                0,
                false,
                true,
                Connectivity.UNKNOWN,
                beat,
                sender.roundWith(receiver),
                sender.heardOf(receiver));
    }
}
