package io.streamlift.registry.replay.releases;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.IntPredicate;

/** The first release's rules for witnesses. A log that it wrote must be replayed under them, so they never change. */
public final class FirstReleaseWitnesses {
    private FirstReleaseWitnesses() {}

    /** It kept the members that were fit, and added others from as many zones as it could, and else the next by id. */
    public static NodeList choose(NodeTable nodes, NodeEntry node, IntPredicate fit) {
        NodeList chosen = node.panel.members().filter(fit);
        while (chosen.size() < WitnessSet.MAX_MEMBERS) {
            NodeList taken = chosen.union(NodeList.of(node.id()));
            Optional<NodeEntry> best = nodes.all().stream()
                    .filter(peer -> fit.test(peer.id()) && !taken.contains(peer.id()))
                    .min(Comparator.<NodeEntry>comparingInt(peer ->
                                    taken.count(id -> nodes.get(id).info.zone().equals(peer.info.zone())))
                            .thenComparing(peer -> peer.id() < node.id())
                            .thenComparingInt(NodeEntry::id));
            if (best.isEmpty()) {
                break;
            }
            chosen = chosen.union(NodeList.of(best.get().id()));
        }
        return chosen;
    }

    /** A boot waited for as long as it took, but for no retired witness. If its machine had not rebooted, it waited only for those that ran. */
    public static boolean waitedFor(NodeEntry witness, boolean whole, long nowMillis) {
        return !witness.isRetired() && (!whole || witness.mayBeRunning(nowMillis));
    }
}
