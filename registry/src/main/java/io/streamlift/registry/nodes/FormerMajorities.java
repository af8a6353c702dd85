package io.streamlift.registry.nodes;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.access.LeaseVoters;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Tables;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds nodes that could still be renewing each other's lease on the tokens, as a majority of an earlier membership. No revocation
 * may succeed while there are any. A node stops voting under a membership once it has seen a later one, which its heartbeats show.
 */
public final class FormerMajorities {
    private static final int NODES_NAMED = 12;

    private final Tables tables;
    private final NodeTable nodes;

    public FormerMajorities(Tables tables) {
        this.tables = tables;
        nodes = tables.nodes;
    }

    /** Answers {@code Done} if the {@link LeaseVoters} of that epoch are the only ones that can still renew a lease. */
    public RegistryReply check(int epoch) {
        int members =
                (int) nodes.all().stream().filter(node -> !node.isRetired()).count();
        if (epoch != LeaseVoters.epochOf(nodes.all().size(), members)) {
            return new RegistryReply.Unavailable("nodes have just been added or retired");
        }
        TreeSet<Long> changes = new TreeSet<>();
        for (NodeEntry node : nodes.all()) {
            changes.add(node.joinedViewVersion);
            changes.add(node.retiredViewVersion);
        }
        for (long change : changes.descendingSet()) {
            List<NodeEntry> before = nodes.all().stream()
                    .filter(node -> wasMemberBefore(node, change))
                    .toList();
            List<NodeEntry> unaware = before.stream()
                    .filter(node -> !node.farewell && node.knownViewVersion < change)
                    .toList();
            if (unaware.size() > before.size() / 2) {
                return new RegistryReply.Unavailable(describe(unaware));
            }
        }
        return new RegistryReply.Done("");
    }

    /** The operator's word that a retired node's process has ended. It can never start again, so it votes under no membership. */
    public RegistryReply.Done confirmStopped(int id) {
        require(nodes.exists(id), "there is no node with id " + id);
        NodeEntry node = nodes.get(id);
        require(
                node.isRetired(),
                "node '" + node.name() + "' (id " + id + ") is not retired; start it, or retire it first");
        UnfencedQuorum.mayHaveServedUntilNow(tables, each -> each.id() == id && UnfencedQuorum.existsWith(tables, id));
        nodes.edit(id).knownViewVersion = tables.globals.viewVersion;
        return new RegistryReply.Done("node '" + node.name() + "' (id " + id + ") counts as stopped");
    }

    /** A node that the first release retired has no version for that. It ended with the restart that upgraded the cluster. */
    private static boolean wasMemberBefore(NodeEntry node, long viewVersion) {
        return node.joinedViewVersion < viewVersion && (!node.isRetired() || node.retiredViewVersion >= viewVersion);
    }

    private static String describe(List<NodeEntry> unaware) {
        return unaware.stream()
                        .limit(NODES_NAMED)
                        .map(node -> node.name() + " (id " + node.id() + (node.isRetired() ? ", retired)" : ")"))
                        .collect(Collectors.joining(", "))
                + (unaware.size() > NODES_NAMED ? " and " + (unaware.size() - NODES_NAMED) + " more" : "")
                + " made up a majority before nodes were added or retired, and may not have heard of that. Bring them back in"
                + " touch, or stop them, retire them and run `streamlift node confirm-stopped` with their ids";
    }
}
