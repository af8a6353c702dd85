package io.streamlift.registry.command;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;

/** Ends a request that is wrong. Thrown only before the request has changed anything. */
public final class Rejection extends RuntimeException {
    private final String reason;

    public Rejection(String reason) {
        super(reason, null, false, false);
        this.reason = reason;
    }

    public static void require(boolean holds, String reason) {
        if (!holds) {
            throw new Rejection(reason);
        }
    }

    /** The node that an operator means by a name. */
    public static NodeEntry requireNode(NodeTable nodes, String name) {
        NodeEntry node = nodes.named(name);
        if (node == null) {
            throw new Rejection("there is no node named '" + name + "'");
        }
        return node;
    }

    public static NodeEntry requireUnretiredNode(NodeTable nodes, String name) {
        NodeEntry node = requireNode(nodes, name);
        require(!node.isRetired(), "node '" + name + "' is retired");
        return node;
    }

    public static void requireFactor(int factor, long nodes) {
        require(
                factor >= 1 && factor <= Limits.MAX_FACTOR,
                "the factor must be from 1 to " + Limits.MAX_FACTOR + ", not " + factor);
        require(
                factor <= nodes,
                "factor " + factor + " needs that many nodes, but there are only " + nodes + " to use");
    }

    public RegistryReply reply() {
        return new RegistryReply.Rejected(reason);
    }
}
