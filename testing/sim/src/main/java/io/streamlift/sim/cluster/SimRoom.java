package io.streamlift.sim.cluster;

import io.streamlift.feed.core.Room;

/** The memory that a node has for a worker of the feed. */
public final class SimRoom implements Room {
    private final long capacityBytes;
    private long takenBytes;
    private int refusals;

    public SimRoom(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    @Override
    public boolean take(long bytes) {
        boolean fits = takenBytes + bytes <= capacityBytes;
        takenBytes += fits ? bytes : 0;
        refusals += fits ? 0 : 1;
        return fits;
    }

    @Override
    public void giveBack(long bytes) {
        takenBytes -= bytes;
        if (takenBytes < 0) {
            throw new IllegalStateException("a worker gave back more than it had taken");
        }
    }

    public long takenBytes() {
        return takenBytes;
    }

    public int refusals() {
        return refusals;
    }
}
