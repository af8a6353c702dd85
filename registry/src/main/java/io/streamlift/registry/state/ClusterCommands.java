package io.streamlift.registry.state;

import static io.streamlift.registry.state.Rejection.require;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest.Recover;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Tables;
import java.util.List;
import java.util.Set;

/** An operator's commands about settings, nodes and lost streams, checked and carried out. */
final class ClusterCommands {
    private static final int MAX_INVITED = 16;

    private final Tables tables;
    private final NodeTable nodes;
    private final Roster roster;
    private final RecordChanges changes;

    ClusterCommands(Tables tables, Roster roster, RecordChanges changes) {
        this.tables = tables;
        this.roster = roster;
        this.changes = changes;
        nodes = tables.nodes;
    }

    Done setDefaultFactor(int factor) {
        Rejection.requireFactor(factor, Math.max(1, nodes.countLasting()));
        tables.globals.defaultFactor = factor;
        return new Done("new streams start at factor " + factor);
    }

    Done setGracePeriod(long millis) {
        require(millis >= 0, "the grace period cannot be negative");
        tables.globals.graceMillis = millis;
        return new Done("a node's streams are repaired once it has been down for " + millis + " ms");
    }

    Done retire(Retire request) {
        NodeEntry node = Rejection.requireNode(nodes, request.node());
        String warning = "";
        if (!node.isRetired()) {
            if (!request.force()) {
                requireHarmless(node);
            }
            warning = warnOfUnproven(node);
            roster.retire(node.id());
        }
        return new Done("node '" + node.name() + "' is retired; its files are untouched" + warning);
    }

    /** Retiring a node is how streams stop waiting for its word, so it is allowed. But that word may have mattered. */
    private String warnOfUnproven(NodeEntry retiring) {
        List<String> unproven = nodes.all().stream()
                .filter(node -> !node.isRetired()
                        && (node.health.uncompared().contains(retiring.id())
                                || node.health.witnesses().contains(retiring.id())))
                .map(NodeEntry::name)
                .toList();
        return unproven.isEmpty()
                ? ""
                : ". It had yet to vouch for " + String.join(", ", unproven) + " after a crash. If a disk there was"
                        + " also put back in time, acknowledged events may now be missing; keep the retired node's disk";
    }

    private void requireHarmless(NodeEntry node) {
        long held = tables.census.sum(shape -> shape.lists(node.id()));
        require(
                !node.isUp() || held == 0,
                "node '" + node.name() + "' is up and holds " + held
                        + " streams; drain it first, or retire it by force");
        long doomed = tables.census.sum(shape -> nodes.wouldBeLostWith(shape.quorum(), node.id()));
        require(
                doomed == 0,
                doomed + " streams would be lost with node '" + node.name()
                        + "'; bring it back and drain it, or retire it by force");
    }

    Records recover(Recover request) {
        NodeEntry node = Rejection.requireUnretiredNode(nodes, request.node());
        Row row = tables.records.current(request.stream());
        StreamRecord record = row.record();
        require(record.exists(), "there is no stream '" + request.stream() + "'");
        Retention retention = record.retention();
        int epoch = request.epoch() + 1;
        StreamRecord recovered = new StreamRecord(
                epoch,
                NodeList.of(node.id()),
                NodeList.EMPTY,
                retention.deleted() ? retention : retention.from(request.firstPosition()),
                new ForcedRecovery(epoch, request.source()));
        if (!record.equals(recovered)) {
            require(nodes.isLost(record.quorum()), "stream '" + request.stream() + "' is not lost");
            require(
                    record.epoch() == request.epoch(),
                    "stream '" + request.stream() + "' is at epoch " + record.epoch() + ", not " + request.epoch());
            // In another boot it may have lost the copy, or been given another.
            require(
                    request.boot() == 0
                            || (node.isUp() && node.id() == request.nodeId() && node.boot == request.boot()),
                    "node '" + node.name() + "' is down, or has restarted since its copy was inspected");
            changes.install(request.stream(), row, recovered);
        }
        return new Records(List.of(recovered));
    }

    Done invite(String name) {
        require(MemberNames.isValid(name), MemberNames.RULE);
        Set<String> invited = tables.globals.invitedMembers;
        require(
                invited.contains(name) || invited.size() < MAX_INVITED,
                "too many members have been added; remove some first");
        invited.add(name);
        return new Done("registry member '" + name + "' may join; start it on an empty data directory");
    }

    Done uninvite(String name) {
        tables.globals.invitedMembers.remove(name);
        return new Done("'" + name + "' is not a registry member any more; stop it");
    }
}
