package io.streamlift.registry.work;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.RegistryReply.Explanations;
import io.streamlift.protocol.registry.RegistryReply.Streams;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Says of single streams what is being done for them, or why nothing is. Made for one query, and changes nothing. */
public final class StreamReports {
    private final Tables tables;
    private final Waves waves;
    private final NodeTable nodes;
    private final Targets targets;

    public StreamReports(Tables tables, Waves waves) {
        this.tables = tables;
        this.waves = waves;
        nodes = tables.nodes;
        targets = new Targets(nodes, waves);
    }

    public Explanations explain(List<StreamName> streams) {
        return new Explanations(streams.stream()
                .map(stream -> explain(stream, tables.records.stored(stream)))
                .toList());
    }

    /** One page of the streams that a wave has yet to move, or whose repair it waits for. A wave that has ended wants nothing of any. */
    public Streams pending(Wave wave, @Nullable StreamName after, int limit) {
        List<StreamEntry> found = new ArrayList<>();
        if (!wave.isActive()) {
            return new Streams(found, null);
        }
        BiPredicate<StreamName, Row> awaitsRepair = waves.backlog.isAwaitingRepair(wave);
        StreamName last = tables.records.scan(wave.range.after(after), (stream, row) -> {
            if (waves.isPending(wave, stream, row) || awaitsRepair.test(stream, row)) {
                found.add(new StreamEntry(stream, row.record()));
            }
            return found.size() < limit;
        });
        return new Streams(found, last);
    }

    private String explain(StreamName stream, Row row) {
        StreamRecord record = row.record();
        NodeList quorum = record.quorum();
        if (!record.exists()) {
            return "there is no such stream";
        }
        if (nodes.isLost(quorum)) {
            return "it is lost, since these are retired: "
                    + names(quorum.filter(id -> nodes.get(id).isRetired()));
        }
        if (nodes.needsRetiredDisk(quorum)) {
            return "it waits for `streamlift stream recover`, since it may have events that are only on the disks of these retired nodes: "
                    + names(quorum.filter(id -> nodes.get(id).isRetired()));
        }
        NodeList cutOff = quorum.filter(id -> staysUp(id) && !nodes.isUsableIn(quorum, id));
        if (targets.worker(quorum) == NodeList.NOBODY && !cutOff.isEmpty()) {
            return "it cannot be moved, since these are cut off from their peers: " + names(cutOff);
        }
        if (nodes.awaitsTestimony(quorum) && quorum.all(nodes::isUp)) {
            return "it waits for the witnesses of " + names(quorum)
                    + " to show that its disk is not old, or for `streamlift cluster vouch`";
        }
        if (targets.worker(quorum) == NodeList.NOBODY) {
            return "it waits for nodes that are down: " + names(down(quorum));
        }
        if (!quorum.majority(id -> nodes.isUp(id) && !nodes.get(id).health.full())) {
            return "it takes no appends, since these have no room: "
                    + names(quorum.filter(
                            id -> nodes.isUp(id) && nodes.get(id).health.full()));
        }
        if (quorum.size() == 1 && nodes.get(quorum.get(0)).lacksWitnesses()) {
            return "it waits for " + names(quorum) + " to hear from the registry or from its witnesses";
        }
        if (record.isMoving()) {
            return "it is being moved to " + names(record.next());
        }
        Shape shape = Shape.of(row);
        List<String> reasons = new ArrayList<>();
        if (record.recovery().isStandby() && !record.retention().deleted()) {
            reasons.add("it takes events only from a mirror, until `streamlift mirror promote`");
        } else if (record.recovery().awaitsReset() && !record.recovery().isStandby()) {
            reasons.add("since its " + (record.recovery().isRestore() ? "restore" : "recovery")
                    + ", a tail from a bare position beyond "
                    + record.recovery().unconfirmedCut() + " is refused until `streamlift stream confirm-reset`");
        }
        if (down(quorum).isEmpty() && new Zones(nodes, waves).isCrowded(shape)) {
            reasons.add("it spans fewer zones than it could");
        }
        if (!cutOff.isEmpty()) {
            reasons.add("these are cut off from its other nodes: " + names(cutOff));
        }
        if (targets.awaitsMark(shape)) {
            reasons.add(
                    "it has excluded members after a vouch, and needs " + names(quorum) + " until they have caught up");
        } else if (targets.needsRepair(shape)) {
            reasons.add(prospect("repair", quorum, targets.forRepair(stream, shape)));
        } else if (!down(quorum).isEmpty()) {
            String wait = down(quorum).all(id -> nodes.get(id).isInMaintenance()) ? "maintenance" : "grace period";
            reasons.add("repair waits out the " + wait + " of " + names(down(quorum)));
        }
        for (Wave wave : waves.active()) {
            if (waves.isPending(wave, stream, row)) {
                reasons.add(
                        wave.state == WaveStatus.State.PAUSED
                                ? "wave " + wave.id + " is paused"
                                : prospect("wave " + wave.id, quorum, targets.forWave(wave, stream, quorum)));
            }
        }
        return reasons.isEmpty() ? atRest(stream, row) : String.join("; ", reasons);
    }

    private String prospect(String job, NodeList quorum, NodeList target) {
        if (!target.isEmpty()) {
            int worker = targets.worker(quorum);
            return target.count(nodes.cutFrom(worker)::contains) > 0
                    ? job + " would move it to " + names(target) + ", but " + WaveReports.cutLinks(nodes, worker)
                    : job + " will move it to " + names(target) + " when its turn comes on "
                            + nodes.get(worker).name();
        }
        String unable = WaveReports.names(nodes, node -> !nodes.placement().accepts(node.id()));
        return job + " has too few nodes for it"
                + (unable.isEmpty() ? "" : " (down, draining or nearly full: " + unable + ")");
    }

    private String atRest(StreamName stream, Row row) {
        Wave last = waves.get(waves.ruler(stream, row));
        if (last == null) {
            return "no wave wants it elsewhere";
        }
        return last.state == WaveStatus.State.CANCELLED && last.isShort(stream, row.record())
                ? "wave " + last.id + " was cancelled"
                : "no wave wants it elsewhere; the last to select it was wave " + last.id;
    }

    private NodeList down(NodeList quorum) {
        return quorum.filter(id -> !staysUp(id) && !nodes.get(id).isRetired());
    }

    private boolean staysUp(int id) {
        return nodes.isUp(id) && !nodes.get(id).restarts.isLoop();
    }

    private String names(NodeList ids) {
        return ids.stream().mapToObj(id -> nodes.get(id).name()).collect(Collectors.joining(", "));
    }
}
