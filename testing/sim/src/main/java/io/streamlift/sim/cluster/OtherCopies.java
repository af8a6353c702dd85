package io.streamlift.sim.cluster;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Violation;
import io.streamlift.storage.DamagedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * P1 for the system's own deletions. Whenever a node frees a copy, other disks must be able to read all of it that a
 * client has been shown, and a copy that has left must be used to mend the only one that stays.
 */
final class OtherCopies {
    /** Each look runs a recovery on copies of disks, so a run stops looking after so many bytes. */
    private static final long BUDGET_BYTES = 64 << 20;

    private record Copy(StreamName stream, int epoch) {}

    private final SimulatedCluster cluster;
    private final Map<Copy, Long> firstAskedNanos = new HashMap<>();
    private long examinedBytes;
    private @Nullable SimNode heir;
    private @Nullable SimStream restored;

    OtherCopies(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void sent(StreamMessage message) {
        if (message.body() instanceof StreamMessage.AskHeld(int copyEpoch)) {
            firstAskedNanos.putIfAbsent(
                    new Copy(message.stream(), copyEpoch), cluster.world().nowNanos());
        }
    }

    /** Runs the operator's request that gives that machine part of a lost stream. */
    <T> T restoringOn(SimNode machine, SimStream stream, Supplier<T> request) {
        restored = stream;
        heir = machine;
        try {
            return request.get();
        } finally {
            heir = null;
        }
    }

    /** The machine's disk still has the copy. */
    void freeing(SimNode machine, SimStream stream) {
        boolean anyHarmed = stream.record().quorum().count(cluster.excuses()::isHarmed) > 0;
        if (examinedBytes > (anyHarmed ? 4 : 1) * BUDGET_BYTES) {
            return;
        }
        try {
            Autopsy freed = examine(machine);
            if (machine.equals(heir)
                    && stream.equals(restored)
                    && stream.needsRecovery()
                    && freed.isAbandoned(stream.name())) {
                // No recovery can use this copy any more, and the operator has ordered another put in its place.
                return;
            }
            Long askedNanos = firstAskedNanos.get(new Copy(stream.name(), freed.copyEpoch(stream.name())));
            // No answer can speak for what happens to a disk afterwards.
            if (askedNanos == null || !cluster.excuses().wasAnyHarmedSince(askedNanos)) {
                requireElsewhere(stream, machine, freed);
                cluster.count("freed_copy_checks");
            }
        } catch (DamagedException earned) {
            // A disk that would not start again tells nothing.
        }
    }

    /** Says which node has the committed event that the stream's only copy cannot read, if any has. */
    Optional<String> unmended(SimStream stream) {
        SimNode owner = cluster.machineOf(stream.record().quorum().get(0));
        try {
            Autopsy disk = owner.disk().autopsy();
            long hole = disk.intactEnd(stream.name());
            if (hole >= disk.end(stream.name())) {
                cluster.excuses().mended(owner.id(), stream);
                return Optional.empty();
            }
            return othersThan(owner, stream).stream()
                    .filter(other -> other.disk().autopsy().canMend(stream.name(), hole))
                    .findFirst()
                    .map(other -> "%s: %s cannot read event %d, which %s has".formatted(stream, owner, hole, other));
        } catch (DamagedException earned) {
            return Optional.empty();
        }
    }

    private void requireElsewhere(SimStream stream, SimNode machine, Autopsy freed) {
        StreamName name = stream.name();
        long position = freed.floor(name);
        List<UUID> held = freed.ids(name, position, Long.MAX_VALUE);
        long first = position;
        List<SimNode> others = othersThan(machine, stream);
        List<Autopsy> examined = new ArrayList<>();
        while (position < first + held.size()) {
            UUID id = held.get((int) (position - first));
            if (!id.equals(stream.history().idAt(position))
                    || stream.history().keeping().mayBeGoneBelow(position + 1, 0)) {
                position++;
                continue;
            }
            List<UUID> found = List.of();
            for (int i = 0;
                    i < others.size() && (found.isEmpty() || !found.getFirst().equals(id));
                    i++) {
                if (i == examined.size()) {
                    examined.add(examine(others.get(i)));
                }
                found = examined.get(i).ids(name, position, first + held.size());
            }
            if (found.isEmpty() || !found.getFirst().equals(id)) {
                throw new Violation(
                        "P1",
                        "%s: %s frees event %d, which no other disk can read".formatted(stream, machine, position));
            }
            position += found.size();
        }
    }

    /** The members of the quorum come first. */
    private List<SimNode> othersThan(SimNode machine, SimStream stream) {
        List<SimNode> others = new ArrayList<>();
        for (SimNode other : cluster.nodes()) {
            if (!other.equals(machine) && !cluster.registry().view().isRetired(other.id())) {
                others.add(stream.record().quorum().contains(other.id()) ? 0 : others.size(), other);
            }
        }
        return others;
    }

    private Autopsy examine(SimNode machine) {
        examinedBytes += machine.disk().usedBytes();
        return machine.disk().autopsy();
    }
}
