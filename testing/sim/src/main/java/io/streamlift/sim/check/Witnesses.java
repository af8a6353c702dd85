package io.streamlift.sim.check;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;

/**
 * P5 at the registry's door, kept apart from the registry's own books. The known limit excuses a rollback that was
 * admitted, so without this a registry that admitted every old disk would excuse itself.
 */
public final class Witnesses {
    private final Map<Integer, Long> highestPositions = new HashMap<>();
    private final Map<Integer, Integer> boots = new HashMap<>();

    /** The registry has committed this report. */
    public void committed(DiskWatermark disk) {
        highestPositions.merge(disk.node(), disk.position(), Math::max);
    }

    public long highestOf(int node) {
        return highestPositions.getOrDefault(node, 0L);
    }

    /** A rebuilt registry gives out again the boots that no disk has stored. */
    public void forgetBoots() {
        boots.clear();
    }

    /** The registry has let a disk start whose journal ends there. Returns false if it only repeated an answer. */
    public boolean admitted(int node, int boot, long position) {
        if (boots.getOrDefault(node, 0) >= boot) {
            return false;
        }
        boots.put(node, boot);
        long witnessed = highestPositions.getOrDefault(node, 0L);
        if (position < witnessed) {
            throw new Violation(
                    "P5",
                    "node %d was admitted at position %d, but had reported %d".formatted(node, position, witnessed));
        }
        return true;
    }
}
