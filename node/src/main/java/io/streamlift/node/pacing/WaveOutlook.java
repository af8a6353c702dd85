package io.streamlift.node.pacing;

/**
 * What waves have yet to do from one shard.
 *
 * @param ageMillis how long ago the node learnt of the latest of them
 * @param usual the pace that ends them in good time, even if appends notice it
 * @param due the pace that the operators' deadlines ask
 */
public record WaveOutlook(double streamsLeft, long ageMillis, Goal usual, Goal due) {
    static final WaveOutlook NONE = new WaveOutlook(0, 0, new Goal(0, 0), new Goal(0, 0));

    /** {@code millisLeft} is the time for the long copies, or 0 if there is no such goal. */
    public record Goal(double streamsPerSecond, long millisLeft) {
        /** A long copy must be stored and promoted after its last byte has been sent. */
        private static final long STORING_MILLIS = 2_000;

        /** The rate of work that meets it. */
        double rate(double costOfAStream, double longBytes) {
            double sendingMillis = Math.max(millisLeft / 2.0, (double) (millisLeft - STORING_MILLIS));
            return millisLeft == 0 ? 0 : streamsPerSecond * costOfAStream + longBytes * 1e3 / sendingMillis;
        }
    }

    boolean hasWaves() {
        return usual.millisLeft() > 0;
    }
}
