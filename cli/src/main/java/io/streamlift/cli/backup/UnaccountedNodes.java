package io.streamlift.cli.backup;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.DiskWatermark;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the nodes whose directories a salvage may lack. Ids are given out in order from 1, so every id up to the highest that the
 * directories know was a node's. Each must be present, or be known to have been retired with nothing lost.
 */
final class UnaccountedNodes {
    private final List<StoppedNode> given;

    UnaccountedNodes(List<StoppedNode> given) {
        this.given = given;
    }

    /** {@code highestListed} is the highest id in any record. */
    void reportTo(Consumer<String> gaps, int highestListed) {
        // Two copies of one directory are one node.
        NodeList present = certainlyAmong(given.stream()
                .collect(Collectors.toMap(StoppedNode::token, StoppedNode::possibleIds, (first, _) -> first))
                .values());
        int highest = given.stream()
                .flatMap(node ->
                        Stream.of(node.witnessed(), node.heard().map(DiskWatermark::node), Stream.of(node.id())))
                .flatMap(ids -> ids)
                .reduce(highestListed, Math::max);
        IntStream.rangeClosed(1, highest)
                .filter(id -> !present.contains(id)
                        && given.stream().noneMatch(node -> node.id() == id || node.knowsVacated(id)))
                .forEach(id -> gaps.accept("the node with id " + id + ": " + whatIsKnownOf(id)));
    }

    /** Each directory has one of its possible ids, and no two have the same. So if as many directories share some ids as there are of those, all are present. */
    static NodeList certainlyAmong(Collection<NodeList> possibleIds) {
        return possibleIds.stream()
                .filter(ids -> ids.size()
                        <= possibleIds.stream()
                                .filter(other -> !other.isEmpty() && other.all(ids::contains))
                                .count())
                .reduce(NodeList.EMPTY, NodeList::union);
    }

    private String whatIsKnownOf(int id) {
        String unidentified = given.stream()
                .filter(node ->
                        node.possibleIds().isEmpty() || node.possibleIds().contains(id))
                .map(node -> node.path().toString())
                .collect(Collectors.joining(" or "));
        return "no directory is known to be its own. Any streams that it held alone are missing, unless "
                + (unidentified.isEmpty()
                        ? ""
                        : "its directory is " + unidentified + ", which does not show its id, or ")
                + (given.stream().allMatch(StoppedNode::isOfFirstRelease)
                        ? "it had been retired: release 0.1.0 noted no retirements"
                        : "it was retired too late for any running node to hear of it");
    }
}
