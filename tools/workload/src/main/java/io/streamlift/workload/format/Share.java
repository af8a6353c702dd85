package io.streamlift.workload.format;

import java.util.Map;
import java.util.stream.IntStream;

/**
 * One runner's part of a workload that {@code of} runners drive together, counted from 0.
 *
 * <p>They divide the streams, not the rates: each plays the whole schedule and skips what is not its own. So the load
 * is the same however many there are, each knows everything about its streams, and no latency spans two clocks.
 *
 * @param turns by row, for the rows that are not turned at random: see {@link ShareBalance}
 */
public record Share(int index, int of, Map<Integer, Integer> turns) {
    public static final Share WHOLE = new Share(0, 1);

    public Share {
        if (index < 0 || index >= of) {
            throw new IllegalArgumentException("a share is i/n with i from 0 to n-1, not " + index + "/" + of);
        }
    }

    public Share(int index, int of) {
        this(index, of, Map.of());
    }

    public static Share parse(String text) {
        int slash = text.indexOf('/');
        if (!text.matches("\\d{1,6}/\\d{1,6}")) {
            throw new IllegalArgumentException("a share is written i/n, such as 0/4, not " + text);
        }
        return new Share(Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
    }

    /** The same share, with the busiest streams dealt so that every runner has about the same work. */
    public Share balancedFor(Workload workload, Population population) {
        return of == 1 ? this : new Share(index, of, ShareBalance.turns(workload, population, of));
    }

    /** Whether this runner is the one that acts as the operator. */
    public boolean leads() {
        return index == 0;
    }

    public boolean owns(int stream) {
        return of == 1 || streamInRow(rowOf(stream)) == stream;
    }

    /** Streams are dealt in rows of one for each runner, so a row numbers a runner's own streams densely. */
    public int rowOf(int stream) {
        return stream / of;
    }

    /** A row is turned at random, because hot streams sit at round places and would all fall to one runner. */
    public int streamInRow(int row) {
        if (of == 1) {
            return row;
        }
        Integer turn = turns.get(row);
        return row * of + Math.floorMod(index + (turn != null ? turn : SplitMix.next(row) >> 1), of);
    }

    /** This runner's streams with an index below the bound, in order. */
    public IntStream streamsBelow(int bound) {
        return IntStream.rangeClosed(0, rowOf(bound)).map(this::streamInRow).filter(stream -> stream < bound);
    }
}
