package io.streamlift.node.stats;

import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.stream.StreamName;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Counts a sample of one shard's appends by slot, so that a rebalance can keep hot streams apart. */
public final class SlotMeter {
    /** Prime, so as not to fall in step with a writer that takes its streams in turn. */
    private static final int SAMPLE_EVERY = 17;

    private static final long WINDOW_MILLIS = 30_000;

    /** A slot with less than this is no burden to any node. */
    private static final int MIN_HOT_PER_SECOND = 50;

    private static final int[] NO_SAMPLES = {};

    /** The same appends by stream. */
    public final AppendSampler byStream = new AppendSampler();

    /** By slot. A shard that takes no appends has none. */
    private int[] samples = NO_SAMPLES;

    private int untilSample = SAMPLE_EVERY;
    private long windowMillis;
    private Traffic traffic = Traffic.NONE;

    public void appended(StreamName stream) {
        byStream.appended(stream);
        if (--untilSample == 0) {
            untilSample = SAMPLE_EVERY;
            samples = samples.length == 0 ? new int[StreamName.SLOTS] : samples;
            samples[stream.slot()]++;
        }
    }

    public void tick(long elapsedMillis) {
        windowMillis += elapsedMillis;
        if (windowMillis >= WINDOW_MILLIS) {
            traffic = Traffic.of(
                    perSecond(Arrays.stream(samples).asLongStream().sum()),
                    IntStream.range(0, samples.length)
                            .filter(slot -> perSecond(samples[slot]) >= MIN_HOT_PER_SECOND)
                            .mapToObj(slot -> new Traffic.Hot(slot, perSecond(samples[slot]))));
            samples = NO_SAMPLES;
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
