package io.streamlift.cli.backup;

import io.streamlift.backup.run.Progress;
import io.streamlift.protocol.cluster.NodeList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** Finds the nodes whose directories a salvage may lack. A node has witnesses if it has led a stream at factor 1, which no other directory would show. */
final class UnaccountedNodes {
    private final List<StoppedNode> given;

    UnaccountedNodes(List<StoppedNode> given) {
        this.given = given;
    }

    void reportTo(Progress progress) {
        // Two copies of one directory are one node.
        NodeList present = certainlyAmong(given.stream()
                .collect(Collectors.toMap(StoppedNode::token, StoppedNode::possibleIds, (first, _) -> first))
                .values());
        given.stream()
                .flatMap(StoppedNode::witnessed)
                .distinct()
                .filter(id -> !present.contains(id)
                        && given.stream().noneMatch(node -> node.id() == id || node.knowsVacated(id)))
                .sorted()
                .forEach(id -> progress.streamFailed("the node with id " + id, whatIsKnownOf(id)));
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
                        ? "it had been retired: the first release noted no retirements"
                        : "it was retired too late for any running node to hear of it");
    }
}
