package io.streamlift.protocol.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ViewHistoryTest {
    private final ClusterView first = new ClusterView(
            new UUID(1, 1),
            1,
            List.of(node(1, NodeInfo.State.UP)),
            Collections.nCopies(StreamName.SLOTS, NodeList.of(1)));

    /** Nodes skip versions, and clients ask different nodes, so a client may hold a state that this node has never seen. */
    @Test
    void differencesPassedOnByNodesGiveEveryClientTheRegistrysView() {
        SplittableRandom random = new SplittableRandom(1);
        List<ClusterView> views = new ArrayList<>(List.of(first));
        ViewHistory registry = new ViewHistory(first);
        List<ViewHistory> nodes = new ArrayList<>(Collections.nCopies(4, registry));
        ClusterView client = first;
        int differences = 0;
        for (int step = 0; step < 600; step++) {
            views.add(changed(registry.view(), random));
            registry = registry.with(views.get(views.size() - 1));
            int index = random.nextInt(nodes.size());
            ViewHistory node = nodes.get(index);
            nodes.set(
                    index,
                    node.with(overTheWire(registry.sinceOrWhole(node.view().version()))));
            assertThat(nodes.get(index).view()).isEqualTo(registry.view());

            ViewChange change = nodes.get(random.nextInt(nodes.size())).since(client.version());
            if (random.nextInt(3) == 0 && change != null && change.appliesTo(client)) {
                client = overTheWire(change).applyTo(client);
                assertThat(client).isEqualTo(views.get((int) client.version() - 1));
                differences++;
            }
        }
        assertThat(differences).isGreaterThan(100);
    }

    /** A node that was far behind is sent more than it lacks, so that change reaches further back than those before it. */
    @Test
    void aDifferenceAppliesThoughTheChangesInItOverlap() {
        SplittableRandom random = new SplittableRandom(3);
        ViewHistory node = new ViewHistory(changed(first, random));
        for (int step = 0; step < 20; step++) {
            ClusterView next = changed(node.view(), random);
            node = step == 10 ? node.with(ViewChange.between(first, next)) : node.with(next);
        }

        assertThat(node.sinceOrWhole(first.version()).applyTo(first)).isEqualTo(node.view());
    }

    @Test
    void aHolderThatIsFarBehindGetsTheWholeView() {
        SplittableRandom random = new SplittableRandom(2);
        ViewHistory history = new ViewHistory(first);
        for (int step = 0; step < 1_500; step++) {
            history = history.with(changed(history.view(), random));
        }

        assertThat(history.since(first.version())).isNull();
        assertThat(overTheWire(history.sinceOrWhole(first.version())).applyTo(first))
                .isEqualTo(history.view());
        assertThat(requireNonNull(history.since(history.view().version() - 1)).appliesTo(first))
                .isFalse();
    }

    private static ClusterView changed(ClusterView view, SplittableRandom random) {
        List<NodeInfo> nodes = new ArrayList<>(view.nodes());
        List<NodeList> slots = view.slots();
        int id = random.nextInt(1, nodes.size() + 1);
        if (random.nextInt(100) == 0) {
            nodes.add(node(nodes.size() + 1, NodeInfo.State.UP));
        } else if (random.nextInt(4) == 0) {
            slots = new ArrayList<>(slots);
            slots.set(random.nextInt(3), NodeList.of(id));
        } else {
            nodes.set(
                    id - 1,
                    node(id, nodes.get(id - 1).state() == NodeInfo.State.UP ? NodeInfo.State.DOWN : NodeInfo.State.UP));
        }
        return new ClusterView(
                view.cluster(),
                view.version() + 1,
                nodes,
                slots,
                random.nextBoolean() ? Map.of() : Map.of(id, NodeList.of(1)));
    }

    private static NodeInfo node(int id, NodeInfo.State state) {
        return new NodeInfo(id, "n" + id, "zone", "n" + id + ":1", "", state);
    }

    private static ViewChange overTheWire(ViewChange change) {
        WireWriter out = new WireWriter();
        change.write(out);
        return ViewChange.read(new WireReader(out.toByteArray()));
    }
}
