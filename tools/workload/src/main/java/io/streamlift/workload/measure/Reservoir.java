package io.streamlift.workload.measure;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** A uniform sample of the streams of the appends since it was last taken. Any thread may use it. */
public final class Reservoir {
    /** A wave is polled twenty times a second, so this costs the cluster a hundred lookups a second at most. */
    private static final int SIZE = 5;

    /** {@code streams} were drawn from so many {@code appends}. */
    public record Drawn(List<Integer> streams, long appends) {}

    private final int[] streams = new int[SIZE];
    private final SplittableRandom random = new SplittableRandom(0);
    private long seen;

    synchronized void add(int stream) {
        long place = seen < SIZE ? seen : random.nextLong(seen + 1);
        seen++;
        if (place < SIZE) {
            streams[(int) place] = stream;
        }
    }

    public synchronized Drawn take() {
        Drawn drawn = new Drawn(Arrays.stream(streams).limit(seen).boxed().toList(), seen);
        seen = 0;
        return drawn;
    }
}
