package io.streamlift.sim.cluster;

import io.streamlift.node.host.Scratchpad;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A machine's memory, from one power cut to the next. */
final class SimScratchpad implements Scratchpad {
    private @Nullable UUID directory;
    private int boot;
    private long position;

    SimScratchpad copy() {
        SimScratchpad copy = new SimScratchpad();
        copy.directory = directory;
        copy.boot = boot;
        copy.position = position;
        return copy;
    }

    @Override
    public boolean vouchesFor(UUID directory, int boot, long position) {
        return directory.equals(this.directory) && boot == this.boot && position >= this.position;
    }

    @Override
    public void begin(UUID directory, int boot, long position) {
        this.directory = directory;
        this.boot = boot;
        this.position = position;
    }

    @Override
    public void discard() {
        directory = null;
    }

    @Override
    public void advance(long position) {
        this.position = Math.max(this.position, position);
    }
}
