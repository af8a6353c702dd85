package io.streamlift.node.stats;

import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashMap;
import java.util.Map;

/** Counts a sample of one shard's appends by slot, so that a rebalance can keep hot streams apart. */
public final class SlotMeter {
    /** Prime, so as not to fall in step with a writer that takes its streams in turn. */
    private static final int SAMPLE_EVERY = 17;

    private static final long WINDOW_MILLIS = 30_000;

    /** A slot with less than this is no burden to any node. */
    private static final int MIN_HOT_PER_SECOND = 50;

    /** The same appends by stream. */
    public final AppendSampler byStream = new AppendSampler();

    private final Map<Integer, Integer> samples = new HashMap<>();
    private int untilSample = SAMPLE_EVERY;
    private long windowMillis;
    private Traffic traffic = Traffic.NONE;

    public void appended(StreamName stream) {
        byStream.appended(stream);
        if (--untilSample == 0) {
            untilSample = SAMPLE_EVERY;
            samples.merge(stream.slot(), 1, Integer::sum);
        }
    }

    public void tick(long elapsedMillis) {
        windowMillis += elapsedMillis;
        if (windowMillis >= WINDOW_MILLIS) {
            traffic = Traffic.of(
                    perSecond(samples.values().stream()
                            .mapToLong(Integer::longValue)
                            .sum()),
                    samples.entrySet().stream()
                            .filter(slot -> perSecond(slot.getValue()) >= MIN_HOT_PER_SECOND)
                            .map(slot -> new Traffic.Hot(slot.getKey(), perSecond(slot.getValue()))));
            samples.clear();
            windowMillis = 0;
        }
    }

    /** As of the last whole window. */
    public Traffic traffic() {
        return traffic;
    }

    private int perSecond(long sampled) {
        return (int) (sampled * SAMPLE_EVERY * 1000 / windowMillis);
    }
}
