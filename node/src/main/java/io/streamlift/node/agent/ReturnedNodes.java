package io.streamlift.node.agent;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WorkItem;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the repairs that a node's return has made needless, which are those that would replace it. All others go on. */
final class ReturnedNodes {
    /** The version of the view in which each node last came back. */
    private final Map<Integer, Long> returnedIn = new HashMap<>();

    private ClusterView view;

    ReturnedNodes(ClusterView view) {
        this.view = view;
    }

    long viewVersion() {
        return view.version();
    }

    /** Returns a test for the repairs that this view makes needless, which any loop may use, or null if no node has returned. */
    @Nullable
    Predicate<WorkItem> update(ClusterView latest) {
        ClusterView before = view;
        view = latest;
        if (before.version() == latest.version()) {
            return null;
        }
        NodeList back = NodeList.of(latest.nodes().stream()
                .filter(node -> node.state() == NodeInfo.State.UP && isDown(before.node(node.id())))
                .mapToInt(NodeInfo::id)
                .toArray());
        back.stream().forEach(node -> returnedIn.put(node, latest.version()));
        return back.isEmpty() ? null : item -> replaces(item, back::contains);
    }

    /** Takes a page that was asked for under that version of the view. */
    RegistryReply.Work withoutNeedless(RegistryReply.Work page, long askedVersion) {
        IntPredicate back = node -> returnedIn.getOrDefault(node, askedVersion) > askedVersion;
        return new RegistryReply.Work(
                page.items().stream().filter(item -> !replaces(item, back)).toList(), page.resumeAfter());
    }

    private static boolean replaces(WorkItem item, IntPredicate nodes) {
        return item.record()
                        .nodes()
                        .count(node -> nodes.test(node) && !item.target().contains(node))
                > 0;
    }

    private static boolean isDown(@Nullable NodeInfo node) {
        return node != null && node.state() == NodeInfo.State.DOWN;
    }
}
