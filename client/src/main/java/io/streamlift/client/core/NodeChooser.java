package io.streamlift.client.core;

import io.streamlift.protocol.cluster.NodeList;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;

/** Decides where a {@link NodeCall} goes, as {@link Router} does for a stream's call. It prefers nodes that reach the registry. */
final class NodeChooser {
    private final Links links;
    private final SplittableRandom random;
    /** The nodes that last failed to reach the registry, the earliest first. */
    private final Set<Integer> cutOff = new LinkedHashSet<>();

    NodeChooser(Links links, SplittableRandom random) {
        this.links = links;
        this.random = random;
    }

    int choose(NodeCall call) {
        if (call.node != NodeList.NOBODY) {
            return links.need(call.node) ? call.node : NodeList.NOBODY;
        }
        int turn = random.nextInt();
        IntPredicate promising = node -> node != call.lastAsked && !cutOff.contains(node);
        int other = links.anyUsable(turn, promising.and(links::isListedUp));
        if (other == NodeList.NOBODY) {
            other = links.anyUsable(turn, promising);
        }
        if (other == NodeList.NOBODY) {
            other = cutOff.stream()
                    .filter(node -> node != call.lastAsked && links.isUsable(node))
                    .findFirst()
                    .orElse(NodeList.NOBODY);
        }
        return other != NodeList.NOBODY ? other : links.anyUsable(0, node -> true);
    }

    /** Notes whether a node has had an answer from the registry for this client. One that has not is asked after all others. */
    void noteRegistryAnswer(int node, boolean answered) {
        cutOff.remove(node);
        if (!answered) {
            cutOff.add(node);
        }
    }
}
