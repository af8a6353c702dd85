package io.streamlift.node.host;

import java.util.UUID;

/**
 * A note in the machine's memory, which outlasts a process but not a reboot, and is in no copy of the disk. It says how far
 * the journal had come when anything last depended on it. A disk that reaches that far has forgotten nothing (P5).
 */
public interface LocalWatermark {
    /** For a machine that has no such memory. */
    LocalWatermark NONE = new LocalWatermark() {
        @Override
        public boolean vouchesFor(UUID directory, int boot, long position) {
            return false;
        }

        @Override
        public void begin(UUID directory, int boot, long position) {}

        @Override
        public void advance(long position) {}
    };

    /** Whether the process of that boot ran on this machine, has ended, and relied on nothing beyond the position. */
    boolean vouchesFor(UUID directory, int boot, long position);

    /**
     * The name under which to ask the registry for a boot. If a process on this machine asked for that same start, and ended before it
     * began, this is its name: the registry may have issued a boot to it, of which this note would know nothing. Otherwise it is the new one.
     */
    default UUID attemptAt(String start, UUID fresh) {
        return fresh;
    }

    void begin(UUID directory, int boot, long position);

    /** Any loop may call it, before it acts on a flush. */
    void advance(long position);

    /** Gives the memory back, once the registry has heard the farewell. */
    default void discard() {}
}
