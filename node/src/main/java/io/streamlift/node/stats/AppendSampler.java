package io.streamlift.node.stats;

import io.streamlift.protocol.registry.SampledAppend;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Keeps a small, even sample of one shard's appends since it was last taken, however many they are. */
public final class AppendSampler {
    private static final int MAX_SAMPLE = 32;

    private final List<StreamName> sample = new ArrayList<>();

    /** Random gaps cannot fall in step with a writer that takes its streams in turn. They need not differ between runs. */
    private final SplittableRandom random = new SplittableRandom(0);

    private int weight = 1;
    private int untilNext = 1;

    public void appended(StreamName stream) {
        if (--untilNext > 0) {
            return;
        }
        sample.add(stream);
        if (sample.size() == MAX_SAMPLE) {
            while (sample.size() > MAX_SAMPLE / 2) {
                sample.remove(random.nextInt(sample.size()));
            }
            weight = Math.min(2 * weight, Integer.MAX_VALUE / 4);
        }
        untilNext = random.nextInt(1, 2 * weight);
    }

    public List<SampledAppend> take() {
        List<SampledAppend> taken =
                sample.stream().map(stream -> new SampledAppend(stream, weight)).toList();
        sample.clear();
        weight = 1;
        untilNext = 1;
        return taken;
    }
}
