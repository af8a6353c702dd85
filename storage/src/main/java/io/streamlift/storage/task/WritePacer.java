package io.streamlift.storage.task;

/**
 * Spaces out the writes that no client waits for, so that the journal finds at most one small piece ahead of it at the disk.
 *
 * <p>A writer states its <i>urgency</i>: 0 while it has time to spare, rising to 1 when clients are about to wait for it.
 */
public interface WritePacer {
    /** For disks that are only simulated. */
    WritePacer NONE = (_, _) -> {};

    /** From this urgency on, the node asks its peers for less background work. */
    double BEHIND = 0.5;

    /** Blocks until a piece of that size may be written and flushed. */
    void awaitTurn(int bytes, double urgency);

    /** The urgency of a writer for which a measure of its lag is harmless up to one value, and intolerable from another. */
    static double urgency(double lag, double harmless, double intolerable) {
        return Math.clamp((lag - harmless) / (intolerable - harmless), 0, 1);
    }
}
