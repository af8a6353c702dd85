package io.streamlift.registry.nodes;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.OwedTestimony;
import io.streamlift.registry.table.Tables;
import io.streamlift.registry.table.UnverifiedDisk;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a recovery what is known of where a retired node's journal ended. Heartbeats show only that a directory is old. That it is the last
 * is shown by a farewell, or for streams at factor 1 by the testimony that a start on it would need.
 */
public final class RetiredDisks {
    /** Witnesses that run testify within a second or two. */
    private static final long LAST_WORD_MILLIS = 3_000;

    private static final RegistryReply TESTIMONY_IS_DUE =
            new RegistryReply.Unavailable("the node's witnesses have yet to say how far it came");

    private final Tables tables;
    private final NodeTable nodes;
    private final Testimonies testimonies;

    public RetiredDisks(Tables tables) {
        this.tables = tables;
        nodes = tables.nodes;
        testimonies = new Testimonies(nodes);
    }

    public RegistryReply witnessedPosition(int id) {
        NodeEntry node = nodeWith(id);
        return isTestimonyDue(node) ? TESTIMONY_IS_DUE : new RegistryReply.WitnessedPosition(furthestHeard(node));
    }

    /** Testimony that came after a start is kept apart from what the node has reported, since it is held against the disk of that start. */
    private static long furthestHeard(NodeEntry node) {
        return Stream.concat(
                        Stream.ofNullable(node.disk.unverified),
                        node.disk.owed.stream().map(OwedTestimony::disk))
                .mapToLong(UnverifiedDisk::testifiedPosition)
                .reduce(node.witnessedPosition, Math::max);
    }

    public RegistryReply lastWord(int id) {
        NodeEntry node = nodeWith(id);
        require(node.isRetired(), "that node is not retired");
        if (isTestimonyDue(node)) {
            return TESTIMONY_IS_DUE;
        }
        if (whyEndIsUnknown(node) != null) {
            return RegistryReply.LastWord.unknown(id, unprovenPeersOf(node));
        }
        return new RegistryReply.LastWord(
                new DiskWatermark(id, node.boot, node.witnessedPosition),
                node.farewell && node.compared && node.health.isProven(),
                node.farewell ? NodeList.EMPTY : witnessesToAsk(node),
                unprovenPeersOf(node));
    }

    /** A peer that rebooted before it heard of the retirement needed this node's word too. Once it is retired itself, no vouch can stand in. */
    private NodeList unprovenPeersOf(NodeEntry node) {
        return node.disk.unprovenPeers.union(
                node.unvouched.filter(id -> nodes.get(id).isRetired()));
    }

    public RegistryReply checkReturned(DiskWatermark disk) {
        NodeEntry node = nodeWith(disk.node());
        require(
                node.isRetired()
                        && nodes.all().stream()
                                .anyMatch(standIn -> standIn.seat == node.seat
                                        && standIn.id() > node.id()
                                        && standIn.joinedViewVersion < node.retiredViewVersion
                                        && standIn.isRetired()),
                "no other directory has stood in for it");
        require(disk.boot() == node.boot && disk.position() >= node.witnessedPosition, "it is an old copy");
        String doubt = whyEndIsUnknown(node);
        if (doubt == null) {
            return new RegistryReply.Done("it is its node's last");
        }
        return awaitsWitness(node) ? TESTIMONY_IS_DUE : new RegistryReply.Rejected(doubt);
    }

    private @Nullable String whyEndIsUnknown(NodeEntry node) {
        if (node.awaitsTestimony() || !node.disk.owed.isEmpty()) {
            return "its node had crashed before, and was not verified when it stopped";
        }
        return node.farewell || (node.disk.witnessesKeepEvents && testimonies.suffice(node, witnessesToAsk(node)))
                ? null
                : "its node did not stop cleanly, and too few witnesses can show that it has the last events";
    }

    private NodeList witnessesToAsk(NodeEntry node) {
        return testimonies
                .credibleAmong(node, testimonies.heard(node))
                .filter(member -> nodes.isUp(member) && Testimonies.canTestify(nodes.get(member), node));
    }

    private boolean isTestimonyDue(NodeEntry node) {
        long now = tables.globals.nowMillis;
        return now - node.downMillis < LAST_WORD_MILLIS
                && Testimonies.owingLastWord(nodes, node)
                                .count(id -> nodes.get(id).mayBeRunning(now))
                        > 0;
    }

    private boolean awaitsWitness(NodeEntry node) {
        return !Testimonies.owingLastWord(nodes, node).isEmpty()
                || testimonies
                                .heard(node)
                                .count(id -> !nodes.isUp(id) && !nodes.get(id).isRetired())
                        > 0;
    }

    private NodeEntry nodeWith(int id) {
        require(nodes.exists(id), "no node has that id");
        return nodes.get(id);
    }
}
