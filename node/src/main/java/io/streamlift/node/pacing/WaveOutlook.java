package io.streamlift.node.pacing;

/**
 * What waves have yet to do from one shard.
 *
 * @param usual the pace that ends them in good time, even if appends notice it
 * @param due the pace that the operators' deadlines ask
 */
public record WaveOutlook(double streamsLeft, Goal usual, Goal due) {
    static final WaveOutlook NONE = new WaveOutlook(0, new Goal(0, 0), new Goal(0, 0));

    /** {@code millisLeft} is the time for the long copies, or 0 if there is no such goal. */
    public record Goal(double streamsPerSecond, long millisLeft) {}
}
