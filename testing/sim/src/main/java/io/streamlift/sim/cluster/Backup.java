package io.streamlift.sim.cluster;

import io.streamlift.storage.memory.MemoryDisk;

/** A node's disk as it was at one moment. */
public final class Backup {
    final MemoryDisk image;

    Backup(MemoryDisk image) {
        this.image = image;
    }
}
