package io.streamlift.workload.check;

import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Share;

/** What the runner knows of each of its own streams. */
public final class Streams {
    private static final int HISTORY = 0;
    private static final int END = 1;
    private static final int FLAGS = 2;

    private static final int USED = 1;
    private static final int LOST = 2;

    private final IntTable table = new IntTable(3);
    private final Share share;

    public Streams(Population population, Share share) {
        this.share = share;
        share.streamsBelow(population.size()).parallel().forEach(stream -> {
            int history = population.historyOf(stream);
            table.set(share.rowOf(stream), HISTORY, history);
            table.set(share.rowOf(stream), END, history);
        });
    }

    /** The number of preloaded events. */
    public int history(int stream) {
        return table.get(share.rowOf(stream), HISTORY);
    }

    /** The furthest end that any answer has shown. All before it is committed, so no later answer may show less. */
    public int end(int stream) {
        return table.get(share.rowOf(stream), END);
    }

    void reached(int stream, long end) {
        table.raise(share.rowOf(stream), END, (int) Math.min(end, Integer.MAX_VALUE));
    }

    /** Notes that the stream was written or subscribed to, so that it is read back at the end. */
    public void use(int stream) {
        if (!isUsed(stream)) {
            table.flag(share.rowOf(stream), FLAGS, USED);
        }
    }

    public boolean isUsed(int stream) {
        return (table.get(share.rowOf(stream), FLAGS) & USED) != 0;
    }

    /** Excuses a stream whose only copy a fault destroyed. */
    public void excuse(int stream) {
        table.flag(share.rowOf(stream), FLAGS, LOST);
    }

    public boolean isExcused(int stream) {
        return (table.get(share.rowOf(stream), FLAGS) & LOST) != 0;
    }
}
