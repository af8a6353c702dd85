package io.streamlift.storage.upkeep;

import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.StoreSizes;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses neighbouring runs to merge. Waiting until the result is {@code growth} times the largest means that a byte is
 * rewritten once for each such factor by which the store grows. The filters make the many runs cheap to ask.
 */
final class CompactionPolicy {
    /** Runs that together are smaller than this share of a table are so cheap to merge that doubling is enough. */
    private static final int SMALL_SHARE = 4;

    private static final int SMALL_RUNS = 4;

    /** Sizes can be such that no choice is good. With this many times {@code growth} runs, the cheapest is taken. */
    private static final int MANY = 4;

    private CompactionPolicy() {}

    /**
     * The runs to merge, or none if that is not worth it.
     *
     * @param runs neighbours, newest first, that no merge is using
     * @param replacesOldest whether newer entries replace older ones, and the last of the runs is the oldest of all
     */
    static List<SortedRun> choose(List<SortedRun> runs, boolean replacesOldest, StoreSizes sizes) {
        if (replacesOldest
                && runs.size() >= SMALL_RUNS
                && bytesOf(runs) >= 2 * runs.getLast().storedBytes()) {
            return runs;
        }
        List<SortedRun> widest = List.of();
        for (int end = 2; end <= runs.size(); end++) {
            long total = 0;
            long largest = 0;
            for (int start = end - 1; start >= 0; start--) {
                total += runs.get(start).storedBytes();
                largest = Math.max(largest, runs.get(start).storedBytes());
                boolean small = total < sizes.tableBytes() / SMALL_SHARE && end - start >= SMALL_RUNS;
                if (total >= (small ? 2 : sizes.growth()) * largest && end - start > widest.size()) {
                    widest = runs.subList(start, end);
                }
            }
        }
        if (!widest.isEmpty() || runs.size() < MANY * sizes.growth()) {
            return widest;
        }
        return IntStream.rangeClosed(sizes.growth(), runs.size())
                .mapToObj(end -> runs.subList(end - sizes.growth(), end))
                .min(Comparator.comparingLong(CompactionPolicy::bytesOf))
                .orElseThrow();
    }

    static long bytesOf(List<SortedRun> runs) {
        return runs.stream().mapToLong(SortedRun::storedBytes).sum();
    }
}
