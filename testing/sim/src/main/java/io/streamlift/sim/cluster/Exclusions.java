package io.streamlift.sim.cluster;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * What is promised of a stream that has excluded its absent members. After a true vouch, that is everything. After a false one, it is
 * that the stream goes on with the best log that stayed, and that each event which clients knew of and that log lacks is saved.
 */
final class Exclusions {
    private record Lost(SimStream stream, long position, UUID id) {}

    private final SimulatedCluster cluster;
    private final Map<StreamName, Integer> lastEpochs = new HashMap<>();
    private final List<Lost> lost = new ArrayList<>();

    Exclusions(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** The registry has just replaced the first record with the second. */
    void made(SimStream stream, StreamRecord before, StreamRecord after) {
        cluster.count("exclusions");
        lastEpochs.put(stream.name(), after.epoch());
        if (after.quorum().count(cluster.vouching()::runsOnAFalseVouch) == 0) {
            return;
        }
        StreamName name = stream.name();
        Autopsy adopted = disksOf(after.quorum()).stream()
                .max(Comparator.comparing(disk -> disk.last(name)))
                .orElseThrow();
        List<Autopsy> excluded = disksOf(before.nodes().filter(id -> !after.lists(id)));
        long from = adopted.committedEnd(name);
        while (from < adopted.end(name) && agreeAt(name, from, adopted, excluded)) {
            from++;
        }
        long end = from;
        if (excluded.stream().allMatch(disk -> disk.end(name) <= end)) {
            return;
        }
        for (long position = from; position < stream.history().knownEnd(); position++) {
            UUID id = stream.history().idAt(position);
            if (id != null
                    && !adopted.ids(name, position, position + 1).contains(id)
                    && isOn(excluded, name, position, id)) {
                lost.add(new Lost(stream, position, id));
            }
        }
        cluster.world().note("checker", name, "a false vouch has lost its events from " + from);
        cluster.count("exclusions_on_a_false_vouch");
        stream.history().forgiveLossFrom(from);
    }

    private static boolean agreeAt(StreamName name, long position, Autopsy adopted, List<Autopsy> others) {
        List<UUID> id = adopted.ids(name, position, position + 1);
        return others.stream()
                .map(disk -> disk.ids(name, position, position + 1))
                .allMatch(other -> other.isEmpty() || other.equals(id));
    }

    private static boolean isOn(List<Autopsy> disks, StreamName name, long position, UUID id) {
        return disks.stream()
                .anyMatch(disk -> disk.ids(name, position, position + 1).contains(id));
    }

    private List<Autopsy> disksOf(NodeList nodes) {
        return nodes.stream()
                .mapToObj(id -> cluster.machineOf(id).disk().autopsy())
                .toList();
    }

    /** The epoch of the stream's last exclusion, or 0. */
    int lastEpochOf(SimStream stream) {
        return lastEpochs.getOrDefault(stream.name(), 0);
    }

    /** Once the cluster is at rest, each lost event must be in a file, unless its stream is deleted for good, or is lost and so frees no copy. */
    void requireLostEventsKept() {
        for (Lost event : lost) {
            StreamName name = event.stream().name();
            boolean saved = cluster.nodes().stream()
                    .flatMap(node -> node.savedCopies().of(name).stream())
                    .anyMatch(each -> each.position() == event.position()
                            && each.event().id().equals(event.id()));
            if (saved) {
                cluster.count("lost_events_found_saved");
            } else if (!event.stream().isDeleted() && !event.stream().needsRecovery()) {
                throw new Violation(
                        "P1",
                        "%s: a false vouch lost event %d, and no node has saved it".formatted(name, event.position()));
            }
        }
        lost.clear();
    }
}
