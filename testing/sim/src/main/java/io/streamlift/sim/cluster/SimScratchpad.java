package io.streamlift.sim.cluster;

import io.streamlift.node.host.LocalWatermark;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A machine's memory, from one power cut to the next. */
final class SimScratchpad implements LocalWatermark {
    private @Nullable UUID directory;
    private int boot;
    private long position;
    private String start = "";
    private UUID attempt = new UUID(0, 0);

    SimScratchpad copy() {
        SimScratchpad copy = new SimScratchpad();
        copy.directory = directory;
        copy.boot = boot;
        copy.position = position;
        copy.start = start;
        copy.attempt = attempt;
        return copy;
    }

    @Override
    public boolean vouchesFor(UUID directory, int boot, long position) {
        return directory.equals(this.directory) && boot == this.boot && position >= this.position;
    }

    @Override
    public UUID attemptAt(String start, UUID fresh) {
        attempt = start.equals(this.start) ? attempt : fresh;
        this.start = start;
        return attempt;
    }

    @Override
    public void begin(UUID directory, int boot, long position) {
        this.directory = directory;
        this.boot = boot;
        start = "";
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
